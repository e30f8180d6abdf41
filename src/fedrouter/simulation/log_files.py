"""Write a simulated log as a file in one of the formats that clients read."""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import PathLike
from fedrouter.simulation.world import SimulatedLog


def write_log(log: SimulatedLog, path: PathLike) -> int:
    """Write `log` in bounded memory and return its row count. The suffix is .parquet, .csv or .jsonl."""
    path = Path(path)
    if path.suffix not in _WRITERS_BY_SUFFIX:
        raise InvalidInputError(f"path has suffix={path.suffix!r}, expected one of {', '.join(_WRITERS_BY_SUFFIX)}")
    row_count = log.estimate_row_count()
    if row_count < 1:
        raise InvalidInputError(f"log has row_count={row_count}, expected >= 1")
    # A client that scans the directory never sees a partial log.
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    try:
        _WRITERS_BY_SUFFIX[path.suffix](_convert_batches(log), temporary_path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return row_count


def _convert_batches(log: SimulatedLog) -> Iterator[dict[str, Any]]:
    world = log.world
    names = pa.array(world.all_models)
    for batch in log.read_batches(world.all_models, world.embedding_space):
        columns = {
            "embedding": pa.FixedSizeListArray.from_arrays(batch.embeddings.ravel(), batch.embeddings.shape[1]),
            "model": names.take(batch.model_indices),
            "quality": pa.array(batch.quality),
            "cost": pa.array(batch.cost),
        }
        if batch.timestamps_ms is not None:
            columns["timestamp"] = pa.array(batch.timestamps_ms, pa.timestamp("ms", "UTC"))
        yield columns


def _write_parquet(batches: Iterator[dict[str, Any]], path: Path) -> None:
    first_table = pa.table(next(batches))
    options = {"compression": "none", "use_dictionary": ["model"]}
    with pyarrow.parquet.ParquetWriter(path, first_table.schema, **options) as writer:
        writer.write_table(first_table)
        for columns in batches:
            writer.write_table(pa.table(columns))


def _format_embeddings(embeddings: Any) -> Any:
    """Return each embedding as a JSON array of the shortest decimals that give the same float32 values."""
    numbers = pc.binary_join(embeddings.cast(pa.list_(pa.string())), ",")
    return pc.binary_join_element_wise("[", numbers, "]", "")


def _write_csv(batches: Iterator[dict[str, Any]], path: Path) -> None:
    with path.open("wb") as output:
        for index, columns in enumerate(batches):
            table = pa.table(columns | {"embedding": _format_embeddings(columns["embedding"])})
            pyarrow.csv.write_csv(table, output, pyarrow.csv.WriteOptions(include_header=index == 0))


def _write_json_lines(batches: Iterator[dict[str, Any]], path: Path) -> None:
    with path.open("w", encoding="ascii", newline="") as output:
        for columns in batches:
            parts = ['{"embedding":', _format_embeddings(columns.pop("embedding"))]
            for name, column in columns.items():
                quote = "" if pa.types.is_floating(column.type) else '"'
                parts += [f',"{name}":{quote}', column.cast(pa.string()), quote]
            output.writelines(pc.binary_join_element_wise(*parts, "}\n", "").to_pylist())


_WRITERS_BY_SUFFIX = {".parquet": _write_parquet, ".csv": _write_csv, ".jsonl": _write_json_lines}
