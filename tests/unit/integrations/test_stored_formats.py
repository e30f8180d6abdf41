"""Every release must open the committed calibration state and shared map."""

import shutil
from pathlib import Path

from fedrouter.integrations.grading.calibration_state import AnchorSums, CalibrationState
from fedrouter.integrations.rules.shared_map import SharedMap, compute_key

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


def test_calibration_state_opens(tmp_path):
    shutil.copy(FIXTURE_DIRECTORY / "calibration-v1.json", tmp_path / "calibration.json")
    file = CalibrationState(tmp_path, max_spend=10).file
    assert (file.spend, file.anchors_by_judge) == (1.25, {"large": AnchorSums(8, 6.0, 5.0)})
    shutil.copy(FIXTURE_DIRECTORY / "calibration-v2.json", tmp_path / "calibration.json")
    file = CalibrationState(tmp_path, max_spend=10).file
    assert (file.spend, file.anchors_by_judge) == (1.25, {"large": AnchorSums(8, 6.0, 5.0, [7, 65535])})


def test_shared_map_opens():
    shared_map = SharedMap(bytearray((FIXTURE_DIRECTORY / "shared-map-v1.bin").read_bytes()))
    entries = [shared_map.get_entry(compute_key(name)) for name in ("small", "large", "absent")]
    assert entries == [(7, 1000.5), (9, 2000.0), None]
