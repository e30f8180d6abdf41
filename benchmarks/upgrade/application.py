"""A firm's application, which runs on either release. Usage: application.py LOG TOKEN URL...

It routes the log's queries, sends late feedback, and prints one JSON line per call until its standard input closes.
"""

import collections
import itertools
import json
import select
import sys

import pyarrow.parquet

import fedrouter
from fedrouter.errors import RetryLaterError

REQUEST_INTERVAL_SECONDS = 0.005
FEEDBACK_INTERVAL = 40
PENDING_FEEDBACK_COUNT = 20


def print_call(kind, function, *arguments):
    try:
        record = function(*arguments)
    except fedrouter.FedRouterError as error:
        record = {"error": f"{error.code}: {error}"}
    print(json.dumps({"kind": kind, **record}), flush=True)
    return record


def route_query(client, embedding):
    decision = client.route(embedding, cost_weight=10.0)
    models = [decision.model, *decision.fallback_models]
    return {"decision_id": decision.decision_id, "models": models, "table_version": decision.table_version}


def route_queries(client, embeddings):
    batch = client.route_batch(embeddings, cost_weight=10.0)
    return {"models": list(batch.models), "table_version": batch.table_version}


def send_feedback(client, decision_id, pending_ids):
    try:
        client.send_feedback(decision_id, quality=0.75, cost=0.004)
    except fedrouter.FedRouterError as error:
        # Only the deciding node knows a short ID, and it may be restarting. A node of release 0.2 refuses a whole ID,
        # and a client of that release then tries no other node.
        is_refused = error.code == "invalid_input" and "." in decision_id and not hasattr(client, "route_text")
        if not is_refused and not isinstance(error, RetryLaterError):
            raise
        pending_ids.append(decision_id)
        return {"kind": "refused_feedback" if is_refused else "postponed_feedback"}
    return {"decision_id": decision_id}


def main():
    log_path, token, *urls = sys.argv[1:]
    embeddings = pyarrow.parquet.read_table(log_path)["embedding"].to_pylist()
    pending_ids = collections.deque()
    with fedrouter.RouterClient(urls, token=token) as client:
        for index, embedding in enumerate(itertools.cycle(embeddings)):
            if select.select([sys.stdin], [], [], REQUEST_INTERVAL_SECONDS)[0]:
                return
            record = print_call("decision", route_query, client, embedding)
            if index % FEEDBACK_INTERVAL == 0 and "error" not in record:
                print_call("batch", route_queries, client, embeddings[:4])
                pending_ids.append(record["decision_id"])
                if len(pending_ids) > PENDING_FEEDBACK_COUNT:
                    print_call("feedback", send_feedback, client, pending_ids.popleft(), pending_ids)


if __name__ == "__main__":
    main()
