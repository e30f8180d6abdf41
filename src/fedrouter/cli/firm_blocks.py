"""`router block`, `unblock` and `retire`: for one node, or through a shared store for the whole firm."""

from collections.abc import Collection, Sequence
from pathlib import Path

from fedrouter.cli.output import print_progress
from fedrouter.errors import InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.firm_store import clients, controls, files
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.messages import get_blocked_models
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.state.block_list import change_blocked_models, get_judge_model_path
from fedrouter.router.state.named_store import check_membership, open_named_store
from fedrouter.router.state.table_store import read_model_pool

_CONFIRMATION_TIMEOUT_SECONDS = 30.0


def add_blocks(models: Sequence[str], data_directory: Path | None, store_url: str | None) -> dict[str, object]:
    """With both a store and `data_directory`, that node gets the block even while the store is down."""
    if not store_url:
        assert data_directory is not None
        return _add_node_blocks(models, data_directory)
    try:
        store = open_used_store(store_url)
        if data_directory is not None:
            check_membership(store, data_directory)
        content = store.run(files.load_file, files.get_table_name(store.run(files.get_latest_version)))
        judge_models = {report.judge_model for report, *_ in store.run(controls.list_nodes)}
        _check_models(models, list(RoutingTable.from_bytes(content or b"").models), judge_models)
        return _change_firm_blocks(store, models, ())
    except StoreUnavailableError as error:
        if data_directory is None:
            raise
        _add_node_blocks(models, data_directory)
        raise RetryLaterError(
            f"models={list(models)} are blocked on this node only, until it reaches the firm store: {error}", error.code
        ) from error


def remove_blocks(models: Sequence[str], data_directory: Path | None, store_url: str | None) -> dict[str, object]:
    if (store := open_named_store(store_url, data_directory, is_reader=True)).is_shared:
        return _change_firm_blocks(store, (), models)
    assert data_directory is not None
    return {"blocked_models": change_blocked_models(data_directory, removed_models=models)}


def retire_nodes(names: Sequence[str], store_url: str) -> dict[str, object]:
    store = open_used_store(store_url)
    paths = {clients.NAME_PREFIX + entry.path: entry.path for entry in store.run(clients.list_directories)}
    store.run(controls.retire_nodes, set(names) - paths.keys())
    store.run(clients.retire_directories, [paths[name] for name in names if name in paths])
    return {"retired_nodes": sorted(names)}


def open_used_store(store_url: str | None, credentials: Credentials | None = None) -> FirmStore:
    """Refuse a store that no node has used, because a mistyped database would give an empty result."""
    if not (store := FirmStore(store_url, None, credentials, is_reader=True)).run(files.get_latest_version):
        raise NotFoundError("the firm store holds no table, so no node has served from it; check the store URL")
    return store


def report_silent_nodes(confirmation: controls.Confirmation) -> dict[str, object]:
    """Return the field of a command's result, and warn if it is not empty."""
    if names := confirmation.silent_nodes:
        print_progress(
            f"warning: nodes={names} are stopped or cut off; each catches up when it reaches the firm store. "
            "`fedrouter router retire NAME` records that one is gone for good"
        )
    return {"silent_nodes": names}


def list_silent_nodes(store: FirmStore) -> list[str]:
    """Wait until each node has polled `store`, and warn of those that have not."""
    confirmation = controls.wait_for_nodes(store, "controls_revision", _CONFIRMATION_TIMEOUT_SECONDS)
    report_silent_nodes(confirmation)
    return confirmation.silent_nodes


def _add_node_blocks(models: Sequence[str], data_directory: Path) -> dict[str, object]:
    judge_path = get_judge_model_path(data_directory)
    judge_models = {judge_path.read_text("utf-8", errors="replace")} if judge_path.exists() else set()
    _check_models(models, read_model_pool(data_directory), judge_models)
    return {"blocked_models": change_blocked_models(data_directory, added_models=models)}


def _check_models(models: Sequence[str], pool: list[str], judge_models: Collection[str | None]) -> None:
    if unknown_models := sorted(set(models).difference(pool, judge_models)):
        raise InvalidInputError(f"models={unknown_models} are not in the node's pool, expected some of {pool}")


def _change_firm_blocks(
    store: FirmStore, added_models: Sequence[str], removed_models: Sequence[str]
) -> dict[str, object]:
    blocks = store.run(controls.change_firm_blocks, added_models, removed_models)
    return {"blocked_models": sorted(get_blocked_models(blocks)), "silent_nodes": list_silent_nodes(store)}
