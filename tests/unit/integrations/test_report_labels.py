"""Labels as people type them, in the report, its CSV file and the page."""

import csv
import io

import pytest

from fedrouter.cli.output import format_value
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import save_erasures
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.integrations.report.overview import UsageReader
from fedrouter.integrations.usage.report import create_report
from fedrouter.router.erasure.stored import finish_store_erasures
from tests.support.cluster import run_command
from tests.support.usage import create_record, write_records

MARCH_TIME = 1772582400  # 2026-03-04


@pytest.mark.parametrize("delimiter", [",", ";"])
def test_csv_has_no_formula_with_either_delimiter(tmp_path, delimiter):
    labels = ["Acme;=1+1", 'Acme;"@SUM(1)', " -2+3", "Acme; Beta"]
    with FirmStore(None, tmp_path) as store:
        records = [create_record(f"d-{label}", 1.0, client=label, time=MARCH_TIME) for label in labels]
        write_records(store, tmp_path, records)
    text = "".join(create_report(tmp_path, "2026-03").iterate_csv())
    cells = [cell for row in csv.reader(io.StringIO(text), delimiter=delimiter) for cell in row]
    assert not [cell for cell in cells if cell.lstrip().startswith(tuple("=+-@"))]
    assert "Acme; Beta" in text


def test_spellings_of_a_label_share_a_row(tmp_path):
    entries = [
        ("Müller AG", "M-7", 4.0, MARCH_TIME), ("MU\u0308LLER  ag ", "m-7", 1.0, MARCH_TIME),
        ("Müller AG", "M-007", 0.5, MARCH_TIME), ("müller ag", "m-7", 2.0, MARCH_TIME - 10 * 86400),
    ]  # fmt: skip
    records = [
        create_record(f"d-{cost}", cost, client=client, matter=matter, time=time)
        for client, matter, cost, time in entries
    ]
    with FirmStore(None, tmp_path) as store:
        write_records(store, tmp_path, records)
        rows = UsageReader(store, tmp_path, "2026-03").read_overview(None, None).breakdowns["matter"].rows
    assert {labels: [figures.cost for figures in series.values()] for labels, series in rows.items()} == {
        ("Müller AG", "M-7"): [2.0, 5.0],
        ("Müller AG", "M-007"): [0.0, 0.5],
    }
    report = create_report(tmp_path, "2026-03")
    assert [(row.client, row.cost) for row in report.clients] == [("Müller AG", 5.5)]
    assert [(row.matter, row.cost) for row in report.rows] == [("M-7", 5.0), ("M-007", 0.5)]


def test_printed_label_has_no_terminal_command():
    assert format_value([{"client": "Acme\x9b2J"}]) == "client\nAcme\\x9b2J"


def test_list_of_a_client_names_the_providers_whose_calls_an_erasure_has_unlabeled(tmp_path):
    def report_client():
        options = f"--data-directory={tmp_path}", "--month=2026-03", "--client=Beta", f"--html={tmp_path / 'a.html'}"
        return run_command("gateway", "report", *options).stdout, (tmp_path / "a.html").read_text()

    entries = ("Beta", "inhouse"), ("Acme; Beta", "azure"), ("", "inhouse")
    with FirmStore(None, tmp_path) as store:
        records = [
            create_record(f"d-{label}", 1, client=label, provider=name, time=MARCH_TIME) for label, name in entries
        ]
        write_records(store, tmp_path, records)
        assert not any("may be incomplete" in text for text in report_client())
        save_erasures(store, [create_erasure_entry({"client": ["Acme"]})])
        finish_store_erasures(store)
    assert all("may be incomplete" in text and "also went to azure." in text for text in report_client())
