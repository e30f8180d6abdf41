"""Merges the groups and cells that were frozen under a lower floor, so that they enter and leave uploads together.

Sums of the latest release merge only with each other, so the difference to that release also meets the new floor.
A sum that stays below the floor is withheld until it can merge. See journal/privacy-defaults.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.cell_costs import find_token_cells
from fedrouter.client.ledger.corrections import ALL_FIELDS
from fedrouter.client.ledger.price_spans import STATED
from fedrouter.client.ledger.state import GrowableArray, Ledger, count_floor_members, is_in_last_release
from fedrouter.client.settings import ReleaseSettings
from fedrouter.formats.period_sums import SumFlag, clear_tasks, has_flag
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys


def merge_released_sums(ledger: Ledger, settings: ReleaseSettings) -> None:
    """Call before a pass changes the clusters. Erased sums take part, because they would otherwise leave alone."""
    merge_small_sums(
        ledger, settings, is_in_last_release(ledger.groups.values), is_in_last_release(ledger.cells.values)
    )


def merge_small_sums(
    ledger: Ledger, settings: ReleaseSettings, is_group_eligible: NDArray[np.bool_], is_cell_eligible: NDArray[np.bool_]
) -> bool:
    """Merge the eligible groups and cells below the floors within their clusters. Return whether any were merged."""
    groups, cells = ledger.groups, ledger.cells
    group_targets = _select_targets(ledger, groups, is_group_eligible, settings.min_centroid_size)
    if group_targets is not None:
        sums = np.zeros((group_targets.max() + 1, ledger.group_means.values.shape[1]))
        np.add.at(sums, group_targets, ledger.group_means.values * groups.values["size"][:, None].astype(np.float32))
        merge_records(groups, group_targets, ledger.queries.values["group"])
        sums[groups.values["is_erased"] > 0] = 0
        ledger.group_means.replace(np.rint(sums / groups.values["size"][:, None]))
    cell_targets = _select_targets(ledger, cells, is_cell_eligible, settings.min_cell_size)
    if cell_targets is not None:
        merge_records(cells, cell_targets, ledger.evaluations.values["cell"])
    return group_targets is not None or cell_targets is not None


def _select_targets(ledger: Ledger, records: GrowableArray, is_eligible: Array, min_size: int) -> Array | None:
    """Return each record's index after the merge, or None if nothing merges. Runs are cut in log order."""
    values = records.values
    if not (is_eligible & (count_floor_members(values) < min_size)).any():
        return None
    buckets = 2 * ledger.cluster_indices.values[values["cluster"]].astype(np.int64) + is_in_last_release(values)
    if records is ledger.cells:
        buckets = 2 * (buckets * len(ledger.header.models) + values["model"]) + has_flag(values, SumFlag.ROUTED)
        evaluations = ledger.evaluations.values
        has_stated_price = np.isin(np.arange(len(values)), evaluations["cell"][evaluations["span_ms"][:, 0] == STATED])
        buckets = 4 * buckets + 2 * find_token_cells(ledger)[:-1] + has_stated_price
        is_eligible = is_eligible & ~_find_duplicated_cells(ledger, is_eligible)
    targets, sizes = np.arange(len(values)), count_floor_members(values).tolist()
    open_runs: dict[int, int] = {}
    complete_runs: dict[int, int] = {}
    for index, bucket in zip(np.flatnonzero(is_eligible).tolist(), buckets[is_eligible].tolist(), strict=True):
        target = index
        if sizes[index] < min_size and (target := open_runs.setdefault(bucket, index)) != index:
            targets[index] = target
            sizes[target] += sizes[index]
            if sizes[target] >= min_size:
                del open_runs[bucket]
        if sizes[target] >= min_size:
            complete_runs[bucket] = target
    # The last complete run of a bucket takes the remainder.
    for bucket, target in open_runs.items():
        targets[target] = complete_runs.get(bucket, target)
    kept_indices, new_indices = np.unique(targets[targets], return_inverse=True)
    return new_indices if len(kept_indices) < len(values) else None


def _find_duplicated_cells(ledger: Ledger, is_eligible: Array) -> Array:
    """Return the cells that are eligible under two names of a model. One could be subtracted from the other's merge."""
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    members = evaluations[np.append(is_eligible, False)[evaluations["cell"]] & (evaluations["row_count"] > 0)]
    is_moved = cells["corrected_fields"][members["cell"]] == ALL_FIELDS
    # A move copies the frozen values.
    keys = extend_keys(members["query"].astype(np.uint64), members["quality"].view(np.uint32))
    _, indices, counts = np.unique(
        extend_keys(keys, members["cost"].view(np.uint32)), return_inverse=True, return_counts=True
    )
    is_duplicated = ((counts > 1) & (np.bincount(indices, is_moved) > 0))[indices]
    return np.asarray(np.bincount(members["cell"], is_duplicated, len(cells)) == cells["size"])


def merge_records(records: GrowableArray, targets: Array, memberships: Array) -> None:
    """`memberships` holds the record of each query or evaluation, or a negative value, and is updated in place."""
    values = records.values
    merged = values[np.unique(targets, return_index=True)[1]]
    merged["size"] = np.bincount(targets, values["size"])
    np.maximum.at(merged["end_sequence"], targets, values["end_sequence"])
    np.maximum.at(merged["first_sequence"], targets, values["first_sequence"])
    was_released = values["first_sequence"] > 0
    np.minimum.at(merged["first_sequence"], targets[was_released], values["first_sequence"][was_released])
    for name in {"is_erased", "corrected_fields", "flags", "has_shared_queries"}.intersection(values.dtype.names or ()):
        np.bitwise_or.at(merged[name], targets, values[name])
    if "offsets" in (values.dtype.names or ()):
        merged["offsets"], merged["copy_count"] = 0, np.bincount(targets, values["copy_count"])
        np.add.at(merged["offsets"], targets, values["offsets"])
        clear_tasks(merged, np.bincount(targets) > 1)
    records.replace(merged)
    is_member = memberships >= 0
    memberships[is_member] = targets[memberships[is_member]]
