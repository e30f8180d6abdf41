import json
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from safetensors.numpy import save_file
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers

from benchmarks.privacy.embedding import embed_log, load_public_embedder
from fedrouter import summarize_log
from fedrouter.cli.client_preview import format_preview
from fedrouter.client.upload.preview import preview_offline
from fedrouter.embedders.loading import DEFAULT_EMBEDDER
from fedrouter.simulation.legal import LegalWorld
from tests.support.cluster import run_command

WORLD = LegalWorld(seed=7, firm_count=1, min_row_count=1500, max_row_count=1500)
FIRM, MODELS = WORLD.get_firm(0), [model.name for model in WORLD.model_specs]
(MATTER,) = FIRM.create_probes([400], ["proper"])
# One generated fact is in the glossary, whose words no firm removes.
MATTER = replace(MATTER, facts=tuple(fact.replace("invoice", "walrus") for fact in MATTER.facts))
LOG = FIRM.generate_log(0, [MATTER])


def remove_names(matter):
    """Without labels, nothing then shows that the matter's queries belong together."""
    names = {"given_name": "the", "surname": "claimant", "short_company": "client", "company_suffix": ""}
    return replace(matter, place="local", case_number="7", **names)


UNLABELED_LOG = FIRM.generate_log(0, [remove_names(MATTER)]).drop(["client", "matter"])


def preview_table(table, directory, embedder="default", log_config=None):
    pyarrow.parquet.write_table(table, directory / "log.parquet")
    return preview_offline(
        directory / "log.parquet", MODELS, directory / "state", embedder=embedder, log_config=log_config
    )


def get_first_page(preview):
    return " ".join(format_preview(preview).partition("=====")[0].split())


def test_command_starts_with_one_page_of_decoded_and_removed_words(tmp_path):
    pyarrow.parquet.write_table(LOG, log_path := tmp_path / "log.parquet")
    options = "--models", ",".join(MODELS), "--embedder", "default", "--state-directory", tmp_path / "state"
    page, _, fields = run_command("client", "preview", log_path, *options).stdout.partition("=" * 100)
    decoded_part, removed_part = page.split("WORDS THAT WERE REMOVED")
    assert len(page.splitlines()) <= 60 and "WARNING" not in page and "content_digest" in fields
    words = json.loads(run_command("client", "preview", log_path, *options, "--json").stdout)["words"]
    assert len(words["decoded_words"]) > 50 and words["decoded_words"][0] in decoded_part
    for word in (MATTER.surname.lower(), *MATTER.facts):
        assert word in removed_part and word not in words["decoded_words"]
    assert set(MATTER.facts) <= set(words["removed_words"]["concentrated"])


def test_facts_of_an_unlabeled_matter_are_shown_until_the_party_list_has_them(tmp_path):
    preview = preview_table(UNLABELED_LOG, tmp_path)
    assert set(MATTER.facts) <= set(preview.words.decoded_words)
    assert "WARNING: 1,900 of 1,900 rows name no client or matter" in get_first_page(preview)
    (tmp_path / "parties.txt").write_text("\n".join(MATTER.facts))
    (config := tmp_path / "log.toml").write_text('party_list = "parties.txt"')
    words = preview_table(UNLABELED_LOG, tmp_path, log_config=config).words
    assert set(MATTER.facts) <= set(words.removed_words["party"]) - set(words.decoded_words)


def test_removed_words_that_released_groups_hold_get_a_warning(tmp_path):
    # With 400 queries, the faintest fact scores just around the decoder's threshold.
    log = FIRM.generate_log(0, [remove_names(replace(MATTER, query_count=800))])
    pyarrow.parquet.write_table(log.drop(["client", "matter"]), log_path := tmp_path / "log.parquet")
    summarize_log(log_path, firm_id="f", models=MODELS, state_directory=tmp_path / "state", embedder="default")
    preview = preview_table(log, tmp_path)
    assert set(MATTER.facts) <= set(preview.words.decoded_removed_words)
    assert "WARNING: these words are removed now" in get_first_page(preview)


def test_log_of_ready_vectors_gets_a_warning(tmp_path):
    assert "WARNING: your log holds ready vectors" in get_first_page(preview_table(embed_log(LOG), tmp_path, None))


def test_ready_vectors_among_texts_get_a_warning_with_their_names(tmp_path):
    table = pa.concat_tables([LOG.slice(0, 100), embed_log(LOG.slice(100))], promote_options="default")
    # PyArrow 20 cannot read nulls in a column of fixed-size lists.
    vectors = pa.array(table["embedding"].to_pylist(), pa.list_(pa.float32()))
    table = table.drop(["query", "embedding"]).append_column("query", LOG["query"]).append_column("embedding", vectors)
    (config := tmp_path / "log.toml").write_text(f'embedding_space = "{DEFAULT_EMBEDDER.embedding_space.name}"')
    preview = preview_table(table, tmp_path, log_config=config)
    assert "WARNING: 1,800 rows hold ready vectors" in get_first_page(preview)
    assert MATTER.surname.lower() in preview.words.decoded_removed_words


def test_transformer_gets_a_warning(tmp_path):
    preview = preview_table(LOG.slice(0, 100), tmp_path, "Xenova/all-MiniLM-L6-v2")
    assert "WARNING: this embedder is a transformer" in get_first_page(preview)


@pytest.mark.parametrize("text_row_count", [0, 1000])
def test_words_that_only_feedback_holds_are_shown(tmp_path, text_row_count):
    embedder = load_public_embedder()
    feedback = embed_log(FIRM.generate_log(1, [replace(MATTER, query_count=1000)]), embedder)
    feedback = feedback.append_column("embedding_space", [[embedder.embedding_space.name] * len(feedback)])
    (tmp_path / "feedback.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in feedback.to_pylist()))
    (config := tmp_path / "log.toml").write_text('feedback_paths = ["feedback.jsonl"]')
    preview = preview_table(FIRM.generate_log().slice(0, text_row_count), tmp_path, log_config=config)
    # Among 63,000 words, the decoder can take a near-synonym for one of the four.
    decoded_facts, page = set(MATTER.facts) & set(preview.words.decoded_words), get_first_page(preview)
    assert len(decoded_facts) >= 3 and all(fact in page for fact in decoded_facts)
    assert "WARNING: 1,150 rows are feedback" in page


def test_words_of_a_script_without_spaces_are_shown_as_those_with_spaces(tmp_path):
    rng, characters = np.random.default_rng(0), [chr(0x4E00 + index) for index in range(80)]
    words = [first + second for first, second in zip(characters[::2], characters[1::2], strict=True)]
    (model_directory := tmp_path / "model").mkdir()
    tokenizer = Tokenizer(models.WordPiece({token: index for index, token in enumerate(["[UNK]", *characters])}))
    tokenizer.normalizer, tokenizer.pre_tokenizer = normalizers.BertNormalizer(), pre_tokenizers.BertPreTokenizer()
    tokenizer.save(str(model_directory / "tokenizer.json"))
    save_file({"embeddings": rng.standard_normal((81, 256), np.float32)}, model_directory / "model.safetensors")
    (model_directory / "config.json").write_text('{"model_type": "model2vec"}')
    (model_directory / "allowlist.txt").write_text(" ".join(words), "utf-8")
    queries = ["".join(rng.choice(words, 6, replace=False)) for _ in range(1000)]
    columns = {"query": queries, "model": [MODELS[0]] * 1000, "quality": rng.random(1000), "cost": rng.random(1000)}
    review = preview_table(pa.table(columns), tmp_path, str(model_directory)).words
    assert len(set(review.decoded_words) & set(words)) >= 30 and not any(review.removed_word_counts.values())
