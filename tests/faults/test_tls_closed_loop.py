"""The closed loop and TLS, as in the runs on separate machines, on one machine."""

import pytest

from tests.faults.test_campaign import run_campaign_process

SERVICE_FAULTS = ["coordinator:kill", "coordinator:lose_replies", "coordinator:pause"]
NODE_FAULTS = ["router:power_loss:gateway", "router:reboot:plugin"]


@pytest.mark.timeout(1200)
def test_closed_loop_over_tls_keeps_every_promise(tmp_path):
    run_campaign_process(tmp_path, ["--seed", "1", "--extended", "--tls", "--only", *SERVICE_FAULTS, *NODE_FAULTS])
