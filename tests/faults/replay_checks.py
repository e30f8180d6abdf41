"""Checks that each decision follows from its table, and from the node's blend, blocks and exploration rate."""

import itertools
import tempfile
from functools import cache, lru_cache
from pathlib import Path

import numpy as np

from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.policy.table import reference
from fedrouter.policy.table.blend import apply_blend, load_blend
from fedrouter.policy.table.reference_decisions import decide_rows
from fedrouter.policy.table.routing_table import RoutingTable, create_parameters, set_row_parameters
from tests.faults.decision_checks import decode_tables, get_answered_decisions
from tests.faults.history import (
    BATCH_REGION,
    GATEWAY_REGION,
    NO_MODEL_INDEX,
    ROUTE_OPTIONS,
    TEXT_INPUT_TOKENS,
    BlendChange,
    Fault,
    LatestVersionRead,
    ModelBlock,
    TableRead,
    get_blend_id,
    has_texts,
)
from tests.faults.timeline import group_by, overlaps_fault, split_streams

FULL_DISK_KINDS = ("full_disk", "full_disk_kill", "full_disk_kill_child")
# After its disk has space again, a node takes the latest table within this time of a reachable coordinator.
_SYNC_SECONDS = 10
# No read of the latest version for this long means that no coordinator could serve one.
_OUTAGE_SECONDS = 2
# The fields that a kind of reply does not state.
_ABSENT_FIELDS_BY_REGION = {
    BATCH_REGION: ("region", "expected_quality", "expected_cost", "fallback_index"),
    GATEWAY_REGION: ("region", "fallback_index"),
}


def compare_decisions(decisions, expected):
    """Return whether each decision has the values {field: array} of `expected`, in the fields that its reply states."""
    is_equal = np.ones(len(decisions), bool)
    for name, values in expected.items():
        absent_regions = [region for region, names in _ABSENT_FIELDS_BY_REGION.items() if name in names]
        is_equal &= (decisions[name] == values) | np.isin(decisions["region"], absent_regions)
    return is_equal


def split_by_node(history):
    """Yield each name, a node that has answered under it, and those decisions. A client may have several nodes.

    A stream belongs to the node whose direct replies or audit log hold it. The node is None for other streams.
    """
    answered_by_name = get_answered_decisions(history)
    streams_by_node = {
        name: np.union1d(records["stream"], history.audit_records.get(name, records)["stream"])
        for name, records in answered_by_name.items()
        if "-client" not in name
    }
    for name, records in answered_by_name.items():
        if name in streams_by_node:
            yield name, name, records
            continue
        for node_name, streams in streams_by_node.items():
            is_from_node = np.isin(records["stream"], streams)
            yield name, node_name, records[is_from_node]
            records = records[~is_from_node]
        yield name, None, records


def check_decisions_replay(history):
    """Every decision equals that of the NumPy reference on the table version and the blend that it carries.

    A gateway omits the models that failed. A text excludes those whose context size in that table is too small. Every
    node omits a blocked model, and may do so while the commands that block and unblock it run. A node that cannot
    store a later table, or fetch its embedder, may omit exactly the models that this table lacks.
    """
    tables, blocks_by_node = decode_tables(history), group_by(history.get_events(ModelBlock), "node_name")
    blends = {get_blend_id(event.digest): event.digest for event in history.get_events(BlendChange)}

    @lru_cache(maxsize=1)
    def blend_table(version, blend_id):
        table = tables[version][0]
        return apply_blend(table, _decode_blend(history.contents[blends[blend_id]])) if blend_id else table

    @cache
    def get_expected_decisions(version, blend_id, excluded_mask, input_tokens):
        return compute_expected_decisions(history, blend_table(version, blend_id), excluded_mask, input_tokens)

    def replay_decisions(decisions, blocked_masks):
        excluded_masks = decisions["failed_mask"] | blocked_masks
        is_text = (decisions["region"] == GATEWAY_REGION) | has_texts(history.queries)
        keys = decisions["table_version"], decisions["blend_id"], excluded_masks, is_text * TEXT_INPUT_TOKENS
        order, is_equal = np.lexsort(keys[::-1]), np.zeros(len(decisions), bool)
        boundaries = np.flatnonzero(np.any([np.diff(key[order]) for key in keys], axis=0)) + 1
        for rows in np.split(order, boundaries) if len(order) else ():
            version, blend_id, excluded_mask, input_tokens = (int(key[rows[0]]) for key in keys)
            if version in tables and blend_id in (0, *blends):
                for model in tables[version][0].header.models if input_tokens else ():
                    excluded_mask |= (model.context_tokens == 1) << history.setup.models.index(model.name)
                group, expected = (
                    decisions[rows],
                    get_expected_decisions(version, blend_id, excluded_mask, input_tokens),
                )
                indices = group["is_exploration"].astype(int), group["option_index"], group["query_index"]
                is_equal[rows] = compare_decisions(group, {name: values[indices] for name, values in expected.items()})
        return is_equal

    for name, node_name, decisions in split_by_node(history):
        for version in set(np.unique(decisions["table_version"]).tolist()) - tables.keys():
            yield f"{name} served version={version}, which no coordinator has returned"
        required_masks, possible_masks = _get_blocked_masks(history, blocks_by_node.get(node_name, ()), decisions)
        is_different = ~replay_decisions(decisions, required_masks)
        different = decisions[is_different]
        block_masks = required_masks[is_different], possible_masks[is_different]
        is_explained = replay_decisions(different, block_masks[1])
        for retired_masks in _list_retired_masks(history, tables, node_name, different):
            for masks in block_masks:
                is_explained |= replay_decisions(different, masks | retired_masks)
        if len(different := different[~is_explained]):
            yield f"{name}: {len(different)} decisions differ from their replay: {different[0]}"


def _decode_blend(content):
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(content)
        return load_blend(file.name)


def _get_blocked_masks(history, blocks, decisions):
    """Return for each decision the bits of the models that were surely blocked, and of those that may have been."""
    required_masks, possible_masks = np.zeros((2, len(decisions)), np.uint16)
    start_times, end_times = decisions["start_time"], decisions["end_time"]
    for block in blocks:
        bit, margin = 1 << history.setup.models.index(block.model), block.command_seconds
        required_masks[(start_times > block.start_time + margin) & (end_times < block.end_time - margin)] |= bit
        possible_masks[(end_times >= block.start_time) & (start_times <= block.end_time)] |= bit
    return required_masks, possible_masks


def _find_publication_bounds(history):
    """Return {version: the last time at which that table was seen to be unpublished, or else its first read}."""
    reads, bounds = history.get_events(LatestVersionRead), {}
    times, versions = np.array([read.start_time for read in reads]), np.array([read.version for read in reads])
    for version, table_reads in group_by(history.get_events(TableRead), "version").items():
        read_time = min(read.start_time for read in table_reads)
        bounds[version] = max(times[(versions < version) & (times < read_time)], default=read_time)
    return bounds


def _list_full_disk_periods(history, node_name):
    """Yield the start and end of each full disk, and when the node must have taken a table after it."""
    faults = [fault for fault in history.get_events(Fault) if fault.target == node_name]
    read_times = sorted(read.end_time for read in history.get_events(LatestVersionRead))
    outages = [(start, end) for start, end in itertools.pairwise(read_times) if end - start > _OUTAGE_SECONDS]
    outages += [(fault.start_time, fault.end_time) for fault in faults if fault.kind == "partition"]
    for fault in (fault for fault in faults if fault.kind in FULL_DISK_KINDS):
        reachable_time, deadline = fault.end_time, fault.end_time + _SYNC_SECONDS
        for start_time, end_time in sorted(outages):
            if start_time < deadline and end_time > reachable_time:
                deadline, reachable_time = deadline + end_time - max(start_time, reachable_time), end_time
        yield fault.start_time, fault.end_time, deadline


def _list_retired_masks(history, tables, node_name, decisions):
    """Yield, for each later table that the node may have failed to take by then, the bits of the models it lacks."""
    if not len(decisions):
        return
    is_disk_full = overlaps_fault(history, node_name, decisions, FULL_DISK_KINDS, seconds_after=_SYNC_SECONDS)
    periods = list(_list_full_disk_periods(history, node_name))
    publication_bounds = _find_publication_bounds(history)
    for version in set(decisions["table_version"].tolist()) & tables.keys():
        header, min_times = tables[version][0].header, {}
        for later in (table.header for table, _ in tables.values() if table.header.version > version):
            names = {model.name for model in header.models} - {model.name for model in later.models}
            key = sum(1 << history.setup.models.index(name) for name in names), later.embedder != header.embedder
            min_times[key] = min(min_times.get(key, np.inf), publication_bounds[later.version])
        for (mask, is_new_embedder), min_time in min_times.items():
            is_affected = (decisions["table_version"] == version) & (decisions["end_time"] > min_time)
            is_waiting = is_disk_full | is_new_embedder
            for start_time, end_time, deadline in periods:
                if min_time < end_time:
                    is_waiting |= (decisions["end_time"] >= start_time) & (decisions["start_time"] <= deadline)
            if mask:
                yield np.uint16(mask) * (is_affected & is_waiting)


def draw_explored_models(table, queries, options, input_tokens):
    defaults = {"min_quality": None, "max_cost": None, "max_quality_loss": 1.0}
    fields = RoutingTable(table).parse_parameters(**defaults | options, explore=True)
    parameters = set_row_parameters(create_parameters(*fields), len(queries), input_tokens or None, explore=True)
    return decide_rows(table, queries, parameters)[1]["ranking"].astype(np.int8)


def compute_expected_decisions(history, table, excluded_mask, input_tokens):
    """Return {field of DECISION_DTYPE: values [is_exploration, option index, query index]}.

    An exploration takes the model that the reference draws for the query, if that is not the usual choice. The usual
    choice is then the first fallback. A model without evidence is no fallback of one with evidence.
    """
    embeddings, names = history.embed_queries(table.header.embedder), [model.name for model in table.header.models]
    estimates = reference.compute_estimates(table, embeddings, input_tokens)
    model_indices = np.array([*map(history.setup.models.index, names), NO_MODEL_INDEX])
    models = {name for name in names if not excluded_mask >> history.setup.models.index(name) & 1}
    option_list = [
        {name: value for name, value in entry.items() if name != "max_quality_loss"}
        | {"allowed_models": models & set(entry.get("allowed_models", names))}
        for entry in ROUTE_OPTIONS
    ]
    choices = np.stack([reference.choose_models(table, estimates, **options) for options in option_list])
    explorations = np.stack([draw_explored_models(table, embeddings, options, input_tokens) for options in option_list])
    fallbacks = np.full_like(choices, -1)
    for (option_index, options), (index, name) in itertools.product(enumerate(option_list), enumerate(names)):
        other_options = options | {"allowed_models": options["allowed_models"] - {name}}
        other_choices = reference.choose_models(table, estimates, **other_options)
        np.copyto(fallbacks[option_index], other_choices, where=choices[option_index] == index)
    query_indices, has_evidence = np.arange(len(history.queries)), estimates.margins < NO_EVIDENCE_MARGIN
    fallbacks[has_evidence[query_indices, choices] & ~has_evidence[query_indices, fallbacks]] = -1
    choices, fallbacks = np.stack([choices, np.where(explorations == choices, -1, explorations)]), [fallbacks, choices]
    return {
        "model_index": model_indices[choices].astype(np.uint8),
        "fallback_index": model_indices[np.stack(fallbacks)].astype(np.uint8),
        "region": np.broadcast_to(estimates.regions, choices.shape),
        "is_unfamiliar": np.broadcast_to(estimates.is_unfamiliar, choices.shape),
        "expected_quality": estimates.quality[query_indices, choices],
        "expected_cost": estimates.cost[query_indices, choices],
    }


def check_nodes_use_their_blend(history):
    """A node without a blend uses none. A node with one always uses it, unless the table has another space.

    Once it has used a blend, or has restarted with it, it uses no earlier one.
    """
    tables, changes_by_node = decode_tables(history), group_by(history.get_events(BlendChange), "node_name")
    for name, node_name, decisions in split_by_node(history):
        changes = changes_by_node.get(node_name, [])
        is_valid = (decisions["blend_id"] == 0) & (not changes) | (node_name is None)
        for index, change in enumerate(changes):
            end_time = min((later.end_time for later in changes[index + 1 :]), default=np.inf)
            is_in_force = (decisions["start_time"] <= end_time) & (decisions["end_time"] >= change.start_time)
            space = _decode_blend(history.contents[change.digest]).header.embedding_space
            versions = [version for version, (table, _) in tables.items() if table.header.embedding_space == space]
            blend_ids = np.isin(decisions["table_version"][is_in_force], versions) * get_blend_id(change.digest)
            is_valid[is_in_force] |= decisions["blend_id"][is_in_force] == blend_ids
        if not is_valid.all():
            yield f"{name}: {(~is_valid).sum()} decisions of {node_name} have another blend: {decisions[~is_valid][0]}"


def check_exploration_is_capped(history):
    """In every prefix of a process's decisions, the share that explores is at most the node's rate."""
    for node_name, records in history.audit_records.items():
        rate = history.setup.exploration_rates.get(node_name, 0.0)
        for stream, explored in split_streams(records[records["is_exploration"] | records["may_explore"]]).items():
            sequences = np.unique(explored["sequence"])  # A restored disk repeats records of the lost one.
            if len(excessive := sequences[np.arange(1, len(sequences) + 1) > rate * (sequences + 1.0) + 1e-9]):
                yield f"{node_name}: stream={stream} exceeds exploration_rate={rate} at sequence={excessive[0]}"


CHECKS = (check_decisions_replay, check_nodes_use_their_blend, check_exploration_is_capped)
