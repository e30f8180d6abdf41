"""From text logs to decisions on long prompts, on a running cluster with the default embedder."""

import random

import httpx

from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.client import RouterClient
from tests.support.cluster import wait_until
from tests.support.logs import write_json_lines
from tests.support.prompts import PREAMBLES, create_document

_TOPICS = {
    "large": (
        "Is the {} liable for {} if the court finds {}?",
        "landlord trustee guarantor negligence fraud estoppel damages breach nuisance trespass",
    ),
    "small": (
        "Suggest a recipe with {}, {} and {}.",
        "lentils garlic rice salmon basil lemon mushrooms butter noodles ginger",
    ),
}


def create_rows(seed):
    """Both models can cook, and only the large one knows the law. Every query starts with the same notice."""
    rng = random.Random(seed)
    for best_model, (template, words) in [*_TOPICS.items()] * 150:
        query = f"{PREAMBLES['house-style']}\n\n{template.format(*rng.sample(words.split(), 3))}"
        for model, cost in ("small", 0.001), ("large", 0.02):
            quality = 0.2 if (model, best_model) == ("small", "large") else 0.85
            yield {"query": query, "model": model, "quality": quality + rng.uniform(0, 0.1), "cost": cost}


def test_question_decides_beside_text_that_no_log_held(create_cluster, tmp_path):
    cluster = create_cluster(("small", "large"), embedder="default")
    node = cluster.routers[0]
    # The node fetches the tokenizer, the weights and the allowlist before a table exists.
    wait_until(lambda: len(list(tmp_path.glob(f"**/{node.name}/embedders/{'[0-9a-f]' * 64}"))) == 3)
    with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
        credentials = admin.add_firms(dict.fromkeys(("a", "b", "c"), 300))
        admin.open_round()
        for seed, name in enumerate(credentials):
            write_json_lines(tmp_path / f"{name}.jsonl", create_rows(seed))
            upload_log(tmp_path / f"{name}.jsonl", credentials[name], tmp_path / name)
        assert admin.close_round().state == "published"
    document = create_document("judgment")
    wait_until(lambda: httpx.get(f"{node.url}/readyz", trust_env=False).is_success)
    questions = {
        "large": "Is a tenant liable for damages after a breach?",
        "small": "Suggest a soup with leeks and rice.",
    }
    with RouterClient([node.url], token=node.token) as client:
        for expected, text in questions.items():
            prompts = text, f"{PREAMBLES['chambers']}\n\n{text}", f"{document}\n\n{text}", f"{text}\n\n{document}"
            # Equal input_tokens keep the price of a long prompt out of the decision.
            assert [client.route_text(prompt, 10.0, input_tokens=400).model for prompt in prompts] == [expected] * 4
