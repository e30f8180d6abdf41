"""Routing nodes in real processes that share a firm store."""

import contextlib
import json
import shutil

from fedrouter.formats.files import create_volatile_directory
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import stop_database
from tests.support.routing import RouterProcess, TablePublisher, create_embeddings

EMBEDDINGS = create_embeddings(40)


class Firm:
    def __init__(self, directory, stack, postgres_server):
        self.directory, self._stack, self._server = directory, stack, postgres_server
        self.store_url = postgres_server.create_database()
        self.publisher = stack.enter_context(contextlib.closing(TablePublisher(directory)))
        self.table = self.publisher.publish_table(1)

    def create_node(self, name, *arguments, is_shared=True):
        node = RouterProcess(self.publisher, self.directory / name, f"--name={name}", *arguments)
        node.command += [f"--store-url={self.store_url}"] * is_shared
        self._stack.callback(node.kill)
        return node

    def start_nodes(self, *names):
        return [node.wait_for_version(1) for node in [self.create_node(name).start() for name in names]]

    def stop_store(self):
        return stop_database(self._server, self.store_url)

    def run_command(self, *arguments, expected_status=0):
        arguments += (f"--credentials={self.publisher.credentials_path}",) * (arguments[0] == "audit")
        result = run_command(*arguments, f"--store-url={self.store_url}", "--json", expected_status=expected_status)
        return json.loads(result.stdout)


def reboot_node(node, disk=None):
    """Kill `node`, and clear its memory. `disk` is a backup of its data directory, or "empty"."""
    node.kill()
    for path in node.floor_directory.glob("floor-*.json"):
        for volatile_path in create_volatile_directory().glob(f"{path.stem}-*"):
            volatile_path.unlink()
    shutil.rmtree(node.floor_directory)
    if disk is not None:
        shutil.rmtree(node.data_directory)
    if disk not in (None, "empty"):
        shutil.copytree(disk, node.data_directory)
    return node


def route_queries(node, **fields):
    replies = [node.route(embedding, **fields) for embedding in EMBEDDINGS[:10]]
    assert [reply.status_code for reply in replies] == [200] * len(replies)
    return [reply.json() for reply in replies]


def get_first_answer(node, **fields):
    return wait_until(lambda: (reply := node.route(EMBEDDINGS[0], **fields)).status_code != 503 and reply).json()


def list_offered_models(decision):
    return {decision["model"], *decision["fallback_models"]}
