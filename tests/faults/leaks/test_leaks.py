"""A generated history of a firm's restrictions, after which no planted text or name is where it must not be.

FEDROUTER_LEAK_SEEDS=FIRST-LAST runs further seeds.
"""

import contextlib
import os
import random

import pytest

from tests.faults.leaks.checker import find_leaks, find_stored_leaks
from tests.faults.leaks.firm import Firm, run_firm
from tests.faults.leaks.history import PLANTED_WORDS, Change, EmbedderCall, ModelCall, Question, Upload
from tests.support.cluster import wait_until

SHUFFLED_STEPS = [
    Firm.list_party, Firm.list_party, Firm.exclude_client, Firm.erase_client, Firm.block_model, Firm.revoke_key,
    Firm.upload_log, Firm.fail_upload, Firm.restart_on_old_disk, Firm.calibrate_models, *[Firm.ask_questions] * 3,
]  # fmt: skip
FIRST_SEED, LAST_SEED = map(int, os.environ.get("FEDROUTER_LEAK_SEEDS", "0-0").split("-"))
NO_MASSES = dict.fromkeys(PLANTED_WORDS, 0.0)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_planted_text_or_name_leaks(tmp_path, store_url, seed):
    generator = random.Random(f"{seed} {bool(store_url)}")
    steps = generator.sample(SHUFFLED_STEPS, len(SHUFFLED_STEPS))
    steps = [Firm.ask_questions, *steps, Firm.ask_questions, Firm.calibrate_models, Firm.upload_log]
    with run_firm(tmp_path, store_url, generator) as firm:
        for step in steps:
            step(firm)
        with contextlib.suppress(TimeoutError):  # A running gateway compacts its usage log in the background.
            wait_until(lambda: not any(find_stored_leaks(firm.events, firm.read_stored_contents())), 20, 1)
        leaks = {*find_leaks(firm.events), *find_stored_leaks(firm.events, firm.read_stored_contents())}
    assert not leaks, "\n".join([", ".join(step.__name__ for step in steps), *sorted(leaks)])
    # Each search has something to find.
    calls = {(event.sender, event.model) for event in firm.events if isinstance(event, ModelCall)}
    assert {("gateway", "judge"), ("gateway", "medium"), ("calibration", "judge")} <= calls
    assert all(next(event for event in firm.events if isinstance(event, Upload)).masses.values())


@pytest.mark.parametrize(
    ("change", "event"),
    [
        (("list", "visa"), EmbedderCall("client", "Review the visa.")),
        (("list", "visa"), Upload(b"", NO_MASSES | {"visa": 1.2}, True)),
        (("erase", "Ashgrove"), Upload(b"", NO_MASSES | {"eviction": 0.1}, False)),
        (("exclude", "Ashgrove"), ModelCall("gateway", "cloud", "judge", '{"messages": "eviction"}')),
        (("erase", "Ashgrove"), ModelCall("calibration", "cloud", "large", '{"messages": "eviction"}')),
        (("block", "medium"), ModelCall("gateway", "inhouse", "small", '{"fallbacks": ["medium"]}')),
        (("revoke", "ann"), ModelCall("gateway", "inhouse", "small", '{"messages": "Zyqorabc"}')),
    ],
)
def test_checker_finds_a_leak_only_after_its_change(change, event):
    upload, question = Upload(b"", NO_MASSES | {"visa": 1.0}, True), Question("Zyqorabc", "ann")
    assert not list(find_leaks([upload, question, event, Change(*change)]))
    assert len(list(find_leaks([upload, Change(*change), question, event]))) == 1
