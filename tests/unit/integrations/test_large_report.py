"""A report of several pages has the sums of its totals, and holds no object for each."""

import collections
import csv
import json
import tracemalloc
from random import Random

import pytest

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.integrations.usage.report import create_report
from tests.support.cluster import run_command

MONTH, TOTAL_COUNT = "2026-03", 25_000
LABEL_NAMES = "model", "client", "matter", "user", "team"


@pytest.fixture
def totals(tmp_path, store_url):
    def create_total(index):
        labels = f"Müller {random.randrange(20)}", f"matter\n{random.randrange(30)}", f"user {random.randrange(40)}"
        outcome = random.choice(("answer", "answer", "answer", "unanswered", "judge", "embedding"))
        return UsageTotal(
            MONTH, random.choice("ab"), *labels, random.choice(("", "tax")), key=str(index), outcome=outcome,
            call_count=random.randint(1, 9), input_tokens=random.randrange(2**40), cost=random.randrange(64) / 8,
        )  # fmt: skip

    random = Random(0)
    totals = list(map(create_total, range(TOTAL_COUNT)))
    (tmp_path / "usage").mkdir()
    with FirmStore(store_url, tmp_path) as store:
        store.run(usage.TOPIC.procedure("exclusive", 60)(usage.add_totals), totals)
    return [total for total in totals if total.outcome != "embedding"]


def sum_totals(totals, names):
    sums = collections.defaultdict(lambda: [0, 0, 0.0])
    for total in totals:
        entry = sums[tuple(getattr(total, name) if name in names else "" for name in LABEL_NAMES)]
        entry[0] += total.call_count if total.outcome == "answer" else 0
        entry[1] += total.input_tokens
        entry[2] += total.cost
    return sums


def test_json_and_csv_have_every_sum_in_descending_order_of_cost(totals, tmp_path, store_url):
    source = f"--store-url={store_url}" if store_url else f"--data-directory={tmp_path}"
    csv_path = tmp_path / "report.csv"
    report = json.loads(run_command("gateway", "report", source, "--month", MONTH, "--csv", csv_path, "--json").stdout)
    with csv_path.open(encoding="utf-8-sig", newline="") as file:
        report |= {"csv": list(csv.DictReader(file)), "total": [report["total"]]}
    groupings = {"total": (), "models": ("model",), "matters": ("client", "matter"), "teams": ("team",)}
    for title, names in (groupings | {"rows": LABEL_NAMES, "csv": LABEL_NAMES}).items():
        rows = [
            (
                tuple(map(row.get, LABEL_NAMES)),
                [int(row["request_count"]), int(row["input_tokens"]), float(row["cost"])],
            )
            for row in report[title]
        ]
        assert sorted(rows) == sorted(sum_totals(totals, names).items())
        assert rows == sorted(rows, key=lambda row: -row[1][2])


@pytest.mark.parametrize("store_url", [None])
def test_memory_for_each_total_is_small(totals, tmp_path, monkeypatch):
    monkeypatch.setattr(usage, "_TOTALS_PAGE_ROW_COUNT", 500)
    create_report(tmp_path, "2026-02")  # For its imports.
    tracemalloc.start()
    try:
        assert create_report(tmp_path, MONTH, "a").total.cost == sum(total.cost for total in totals)
        assert tracemalloc.get_traced_memory()[1] < 500 * TOTAL_COUNT
    finally:
        tracemalloc.stop()
