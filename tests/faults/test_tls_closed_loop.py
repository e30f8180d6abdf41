"""The workload of the runs on separate machines, on one machine: the closed loop, TLS and the replicated store."""

import pytest

from tests.faults.test_campaign import run_campaign_process

FAULTS = ["machine:kill", "coordinator:rotate_key", "coordinator:lose_replies"]
NODE_FAULTS = ["router:power_loss:gateway", "router:reboot:plugin", "router:power_loss:router-0", "router:kill:plugin"]


@pytest.mark.replicated
@pytest.mark.timeout(1200)
def test_closed_loop_over_tls_keeps_every_promise(tmp_path):
    run_campaign_process(
        tmp_path, ["--seed", "1", "--extended", "--tls", "--replicated", "--only", *FAULTS, *NODE_FAULTS]
    )
