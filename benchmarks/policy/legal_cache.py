"""Generated legal logs after the client's default path, cached per firm. Delete them after a change to the client.

The logs have task tags. A table uses them only if it is built with their list.
"""

import json
import logging
import subprocess
import tempfile
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import cached_property, partial  # noqa: TID251
from pathlib import Path

import numpy as np
import pyarrow.parquet

import fedrouter
from fedrouter.client.log_source import LogBatch
from fedrouter.client.logs import open_log
from fedrouter.formats.summary import Summary
from fedrouter.simulation.legal import LegalQueries, LegalWorld
from fedrouter.simulation.legal.vocabulary import TASKS
from fedrouter.simulation.scoring import get_model_indices

QUERY_COUNT = 250
_RELEASE_TASK_SIZE = 25


@dataclass(frozen=True)
class LegalCase:
    """`variant` is "current" for this checkout's client, or "release" for that of `fill_release_cache`."""

    world: LegalWorld
    cache_directory: Path

    @property
    def directory(self) -> Path:
        world = self.world
        name = "formulaic" if world.is_formulaic else "legal"
        return self.cache_directory / f"{name}.{world.seed}.{world.min_row_count}-{world.max_row_count}"

    @cached_property
    def queries(self) -> list[LegalQueries]:
        return [self.world.get_firm(index).sample_queries(QUERY_COUNT) for index in range(self.world.firm_count)]

    def load_summaries(self, variant: str) -> list[Summary]:
        return [Summary.from_bytes(path.read_bytes()) for path in self._list_paths(f"{variant}.summary")]

    def load_embeddings(self, variant: str) -> list[np.ndarray]:
        """Return the vectors on which each firm's nodes would route its `queries`."""
        return [np.load(path) for path in self._list_paths(f"{variant}.npy")]

    def load_rows(self, firm_index: int) -> LogBatch:
        path = self.directory / self.world.firm_ids[firm_index]
        log = pyarrow.parquet.read_table(path / "log")
        models = get_model_indices(log["model"].to_pylist()).astype(np.int32)
        embeddings = np.load(path / "rows.npy").astype(np.float32)
        return LogBatch(embeddings, models, log["quality"].to_numpy(), log["cost"].to_numpy())

    def fill_cache(self, executor: Executor) -> None:
        missing = [index for index, path in enumerate(self._list_paths("current.summary")) if not path.exists()]
        list(executor.map(partial(_summarize_firm, self.world, self.directory), missing))

    def fill_release_cache(self, python: Path, firm_counts: list[int], executor: Executor) -> None:
        """Have the interpreter `python` of an earlier release summarize the logs and build its tables."""
        fields = ("name", "input_price", "output_price")
        models = [{name: getattr(model, name) for name in fields} for model in self.world.model_specs]
        (self.directory / "models.json").write_text(json.dumps(models))
        run = partial(_run_release, python, self.directory)
        missing = [path.parent.name for path in self._list_paths("release.summary") if not path.exists()]
        tasks = [missing[start : start + _RELEASE_TASK_SIZE] for start in range(0, len(missing), _RELEASE_TASK_SIZE)]
        list(executor.map(partial(run, "summarize"), tasks))
        run("build", [str(count) for count in firm_counts if not self.get_release_table_path(count).exists()])

    def get_release_table_path(self, firm_count: int) -> Path:
        return self.directory / f"release-{firm_count}.table"

    def _list_paths(self, name: str) -> list[Path]:
        return [self.directory / firm_id / name for firm_id in self.world.firm_ids]


def _run_release(python: Path, directory: Path, command: str, values: list[str]) -> None:
    script = Path(__file__).with_name("legal_release.py")
    subprocess.run([python, "-I", "-B", script, command, directory, *values], check=True)


def _summarize_firm(world: LegalWorld, directory: Path, firm_index: int) -> None:
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    firm = replace(world, has_tasks=True).get_firm(firm_index)
    path, texts = directory / firm.firm_id, firm.sample_queries(QUERY_COUNT).texts
    log = open_log(firm.write_log(path / "log"))
    with tempfile.TemporaryDirectory() as state_directory:
        summary = fedrouter.summarize_log(
            log, firm_id=firm.firm_id, models=world.model_specs, state_directory=state_directory, embedder="default",
            tasks=TASKS,
        )  # fmt: skip
    row_texts = pyarrow.parquet.read_table(path / "log")["query"].to_pylist()
    np.save(path / "rows.npy", log.embedder.embed_texts(row_texts).astype(np.float16))
    np.save(path / "current.npy", log.embedder.embed_texts(texts))
    (path / "queries.json").write_text(json.dumps(texts))
    (path / "current.summary").write_bytes(summary.to_bytes())
