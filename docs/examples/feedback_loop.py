"""Text, decision, simulated answer, feedback, round, better table. Usage: python feedback_loop.py EMPTY_DIRECTORY

Three firms run a gateway each. Their logs hold the first 14 simulated models. The operator adds a fifteenth, which
has no evidence yet. In ordinary use, exploration sends it up to 2% of the requests, so that it earns evidence over
thousands of them. To keep this example short, the firms ask it by name. They post grades, and upload again.
"""

import contextlib
import json
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai

FIRM_COUNT, TRIAL_COUNT, TEST_COUNT, COST_WEIGHT, NEW_MODEL = 3, 200, 60, 10.0, "model-15"
FIRMS = [f"firm-{index:03d}" for index in range(FIRM_COUNT)]
COMMAND = [sys.executable, "-m", "fedrouter"]
directory = Path(sys.argv[1]).absolute()
directory.mkdir(parents=True, exist_ok=True)


def run_command(arguments):
    return json.loads(subprocess.check_output([*COMMAND, *arguments.split(), "--json"], cwd=directory))


def start_server(stack, arguments):
    command = [*COMMAND, *arguments.split(), "--port=0", "--json"]
    process = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE))
    stack.callback(process.terminate)
    return json.loads(process.stdout.readline())


def start_gateway(stack, firm):
    gateway = start_server(
        stack, f"gateway serve --config gateway.toml --credentials {firm}.json --data-directory {firm}"
    )
    return openai.OpenAI(
        base_url=f"{gateway['url']}/v1", api_key=Path(gateway["token_file"]).read_text().strip(), max_retries=30
    )


def upload_log(firm):
    run_command(
        f"client upload logs/{firm}.parquet --log-config {firm}.toml --credentials {firm}.json "
        f"--state-directory {firm}-state"
    )


def send_query(client, text, model, table_version):
    """`min_table_version` makes the client retry until the gateway has the table."""
    options = {"cost_weight": COST_WEIGHT, "min_table_version": table_version, "explore": False}
    messages = [{"role": "user", "content": text}]
    return client.chat.completions.create(model=model, messages=messages, extra_body={"fedrouter": options})


def try_new_model(firm, client, table_version):
    for index in range(TRIAL_COUNT):
        reply = send_query(client, f"{firm} question {index}", NEW_MODEL, table_version)
        feedback = {"decision_id": reply.fedrouter["decision_id"], "quality": reply.simulation["quality"]}
        client.post("/feedback", body=feedback, cast_to=object)


def print_score(clients, table_version):
    """Score the table on questions that get no feedback, by the simulation's true expected values."""
    replies = [
        send_query(client, f"{firm} test question {index}", "auto", table_version)
        for firm, client in zip(FIRMS, clients, strict=True)
        for index in range(TEST_COUNT)
    ]
    quality, cost = (statistics.mean(r.simulation[f"expected_{name}"] for r in replies) for name in ("quality", "cost"))
    share = statistics.mean(reply.model == NEW_MODEL for reply in replies)
    print(
        f"table_version={table_version} quality={quality:.3f} cost={cost:.4f} "
        f"utility={quality - COST_WEIGHT * cost:.3f} new_model_share={share:.0%}"
    )


with contextlib.ExitStack() as stack, ThreadPoolExecutor(FIRM_COUNT) as executor:
    models = start_server(stack, f"gateway simulate-models --firms {FIRM_COUNT} --config-output gateway.toml")
    space = models["embedding_space"]
    run_command(f"simulate --output-directory logs --firms {FIRM_COUNT} --rows 3000")
    pool = ",".join(name for name in models["models"] if name != NEW_MODEL)
    cluster = run_command(f"cluster up --directory cluster --routers 0 --models {pool} --embedding-space {space}")
    stack.callback(run_command, "cluster down --directory cluster")
    admin = "admin --credentials " + str(Path(cluster["admin_credentials"]).relative_to(directory))
    for firm in FIRMS:
        run_command(f"{admin} firm add {firm} --sample-weight 3000 --output {firm}.json")
        (directory / f"{firm}.toml").write_text(f'embedding_space = "{space}"\nfeedback_paths = ["{firm}/feedback"]\n')

    def run_round():
        run_command(f"{admin} round open")
        list(executor.map(upload_log, FIRMS))
        return run_command(f"{admin} round close")["table_version"]

    run_round()
    version = run_command(f"{admin} model add {NEW_MODEL}")["table_version"]
    clients = list(executor.map(lambda firm: start_gateway(stack, firm), FIRMS))
    print_score(clients, version)
    list(executor.map(try_new_model, FIRMS, clients, [version] * FIRM_COUNT))
    print_score(clients, run_round())
