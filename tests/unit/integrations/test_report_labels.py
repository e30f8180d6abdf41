"""Labels as people type them, in the report, its CSV file and the page."""

import csv
import io

import pytest

from fedrouter.firm_store.core import FirmStore
from fedrouter.integrations.usage.report import create_report
from tests.support.usage import create_record, write_records

MARCH_TIME = 1772582400  # 2026-03-04


@pytest.mark.parametrize("delimiter", [",", ";"])
def test_csv_has_no_formula_with_either_delimiter(tmp_path, delimiter):
    labels = ["Acme;=1+1", 'Acme;"@SUM(1)', " -2+3", "Acme; Beta"]
    with FirmStore(None, tmp_path) as store:
        records = [create_record(f"d-{label}", 1.0, client=label, time=MARCH_TIME) for label in labels]
        write_records(store, tmp_path, records)
    text = create_report(tmp_path, "2026-03").format_csv()
    cells = [cell for row in csv.reader(io.StringIO(text), delimiter=delimiter) for cell in row]
    assert not [cell for cell in cells if cell.lstrip().startswith(tuple("=+-@"))]
    assert "Acme; Beta" in text
