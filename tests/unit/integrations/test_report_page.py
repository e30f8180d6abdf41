"""The page's figures against the records that they come from, and the page in a browser."""

import re
import time
from collections import Counter
from datetime import UTC, datetime

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.firm_store import erasures
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.usage import get_month
from fedrouter.integrations.report.overview import UsageReader
from fedrouter.integrations.report.page import render_page
from fedrouter.integrations.usage.report import create_report, format_dollars
from fedrouter.router.options import convert_options
from tests.support.browser import open_browser_page
from tests.support.usage import create_record, stop_store, write_records
from tests.support.usage_history import MARKUP_CLIENT, PRICES, generate_records, write_history

RECORDS = list(generate_records(30_000))


def compute_figures(records):
    grades = [record.quality for record in records if record.quality is not None]
    tokens = [(record.input_tokens, 0, record.output_tokens) for record in records]
    cost, baseline_cost = (
        sum(record.cost for record in records),
        sum(PRICES["large"].compute_base_cost(*entry) for entry in tokens),
    )
    return pytest.approx((len(records), cost, baseline_cost - cost, len(grades), sum(grades)), abs=1e-6)


def list_figures(figures):
    return figures.request_count, figures.cost, figures.saving or 0, figures.grade_count, figures.quality_sum


def test_figures_are_the_sums_of_the_records(firm_store):
    write_history(firm_store, RECORDS)
    overview = UsageReader(firm_store, None, "2026-06").read_overview("large", None)
    months = {month: [record for record in RECORDS if get_month(record.time) == month] for month in overview.months}
    assert list(months) == [f"2026-0{number}" for number in range(1, 7)]
    for month, records in months.items():
        assert list_figures(overview.months[month]) == compute_figures(records)
        for breakdown in overview.breakdowns.values():
            for labels, series in breakdown.rows.items():
                names = breakdown.label_names
                selected = [record for record in records if tuple(getattr(record, name) for name in names) == labels]
                assert list_figures(series[month]) == compute_figures(selected)
    june, clients = months["2026-06"], overview.breakdowns["client"]
    assert list_figures(overview.days["2026-06-15"]) == compute_figures(
        [record for record in june if datetime.fromtimestamp(record.time, UTC).day == 15]
    )
    assert list_figures(clients.rest) == compute_figures(
        [record for record in june if (record.client,) not in clients.rows]
    )
    assert (len(clients.rows), clients.rest_count) == (25, 18)
    # The mix of 5:3:2 costs 0.5 * 0.04 + 0.3 * 0.2 + 0.2 of the baseline.
    assert overview.findings.holdout.saving.low < 0.72 < overview.findings.holdout.saving.high
    assert [drop.model for drop in overview.findings.grade_drops] == ["", "small"]
    calls = [(entry.client, entry.provider, entry.call_counts["answer"]) for entry in overview.recipients]
    assert {entry[:2]: entry[2] for entry in calls} == Counter((record.client, record.provider) for record in RECORDS)
    assert "too many clients" in render_page(UsageReader(firm_store, None, "2026-06").read_overview(None, None, 42))
    assert UsageReader(firm_store, None, "2026-05").read_findings().grade_drops == []


def test_page_has_the_calls_that_the_store_lacks(firm_store, store_url, tmp_path):
    write_records(firm_store, tmp_path, [create_record("a-0", 1.0, client="Acme", provider="first")])
    with stop_store(firm_store):
        write_records(firm_store, tmp_path, [create_record("a-1", 2.0, client="ACME; Beta", provider="second")])
    month = datetime.now(UTC).strftime("%Y-%m")
    overview = UsageReader(firm_store, tmp_path, month).read_overview(None, "acme")
    assert overview.months[month].cost == create_report(tmp_path, month, store_url=store_url).total.cost == 3
    assert [recipient.provider for recipient in overview.recipients] == ["first", "second"]
    assert [recipient.provider for recipient in UsageReader(firm_store, tmp_path, month).read_recipients("Beta")] == [
        "second"
    ]


@pytest.mark.parametrize("width", [1200, 375])
def test_saved_page_in_a_browser(tmp_path, width):
    with FirmStore(None, tmp_path) as store:
        write_history(store, RECORDS)
        overview = UsageReader(store, None, "2026-06").read_overview("large", None)
    (path := tmp_path / "report.html").write_text(render_page(overview))
    with open_browser_page(path.as_uri(), viewport={"width": width, "height": 900}) as page:
        assert format_dollars(overview.months["2026-06"].saving) in page.locator("dl").inner_text()
        assert "Grades of small have fallen" in page.get_by_role("alert").last.inner_text()
        assert "95% interval" in page.locator("#holdout").inner_text()
        assert MARKUP_CLIENT in page.locator("#by-client").inner_text() and page.locator("img").count() == 0
        bars = page.locator("figure", has_text="Spend by month").locator(".plot .cost").all()
        heights, costs = (
            [bar.bounding_box()["height"] for bar in bars],
            [entry.cost for entry in overview.months.values()],
        )
        assert [height / max(heights) for height in heights] == pytest.approx(
            [cost / max(costs) for cost in costs], abs=0.02
        )
        page.locator("summary").click()
        assert page.locator("#recipients tr", has_text=MARKUP_CLIENT).count() == 3
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        assert all(table.evaluate("e => e.scrollWidth <= e.clientWidth") for table in page.locator(".table").all())
        assert re.search(r"Measured saving\s.*\s.*from \d+ \w+ to \d+ June", page.locator("dl").inner_text())


def test_search_gives_no_false_all_clear_and_its_saved_page_names_no_other_client(tmp_path):
    with FirmStore(None, tmp_path) as store:
        clients = "Acme Ltd", "Beta", "x" * 128
        write_records(store, tmp_path, [create_record(f"d-{name[0]}", 1.0, client=name) for name in clients])
        store.run(erasures.add_erasures, [create_erasure_entry({"client": ["Gamma"]})])
        reader = UsageReader(store, None, get_month(time.time()))
        overviews = {name: reader.read_overview(None, name) for name in ("acme", "Gamma", *clients)}
    assert "calls of their own: Acme Ltd" in render_page(overviews["acme"], is_served=True)
    assert "was erased" in render_page(overviews["Gamma"]) and "was erased" not in render_page(overviews["Beta"])
    assert not re.search("Acme|xxx", render_page(overviews["Beta"]) + render_page(overviews["acme"]))
    (path := tmp_path / "report.html").write_text(render_page(overviews[clients[-1]], is_served=True))
    with open_browser_page(path.as_uri(), viewport={"width": 375, "height": 900}) as page:
        assert page.evaluate("document.documentElement.scrollWidth") <= 375


def test_baseline_model_needs_no_prices_in_a_month_without_calls(tmp_path):
    write_records(FirmStore(None, tmp_path), tmp_path, [])
    (tmp_path / "usage").mkdir(exist_ok=True)
    assert create_report(tmp_path, "2026-06", "other").total.cost == 0


def test_long_label_is_refused_with_its_limit():
    with pytest.raises(InvalidInputError, match=r"1 to 128 characters.*client"):
        convert_options({"client": "x" * 129})


def test_page_of_an_empty_store_renders(tmp_path):
    with FirmStore(None, tmp_path) as store:
        assert "No call is recorded" in render_page(UsageReader(store, None, "2026-06").read_overview("large", None))
