"""One transaction per upload, from several threads, against group commit. See journal/upload-commit.md.

Both designs parse and store the same uploads in a fresh SQLite store, without HTTP.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.rounds import workload
from fedrouter.coordinator.settings import initialize_coordinator, open_store
from fedrouter.coordinator.store import members, rounds, uploads
from fedrouter.formats.admin_messages import NewMember, NewMembers, NewRound, RoundSelector

# Name -> (thread count, uploads per transaction).
DESIGNS = {"8 threads, one each": (8, 1), "1 thread, one each": (1, 1), "1 thread, groups of 16": (1, 16)}


def measure_rate(summaries, thread_count, batch_size):
    with tempfile.TemporaryDirectory() as directory:
        public_key = initialize_coordinator(
            directory, summaries[0].models, ["http://127.0.0.1"], embedding_space=summaries[0].embedding_space
        ).public_key
        store = open_store(Path(directory))
        callers = [members.Caller("firm", entry.firm_id, f"{index:064x}") for index, entry in enumerate(summaries)]
        store.run(members.add_members, NewMembers(tuple(NewMember("firm", c.name, c.token_digest, 1) for c in callers)))
        round_id = store.run(rounds.open_round, NewRound()).round_id
        contents = [workload.encode_upload(summary, round_id) for summary in summaries]

        def commit_batch(start_index):
            indices = range(start_index, min(start_index + batch_size, len(contents)))
            batch = [uploads.parse_upload(callers[index], round_id, contents[index], public_key) for index in indices]
            uploads.commit_uploads(store, batch)

        start_time = time.monotonic()
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(commit_batch, range(0, len(contents), batch_size)))
        rate = len(contents) / (time.monotonic() - start_time)
        if store.run(rounds.get_round, RoundSelector()).upload_count != len(contents):
            raise RuntimeError("an upload was rejected")
        store.close()
    return rate


def main():
    summaries = workload.load_summaries(400)
    trials = [{name: measure_rate(summaries, *design) for name, design in DESIGNS.items()} for _ in range(3)]
    for name in DESIGNS:
        print(f"{name}: {', '.join(f'{trial[name]:.0f}' for trial in trials)} uploads/s")


if __name__ == "__main__":
    main()
