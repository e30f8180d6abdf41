"""Patroni's `pre_promote` script: exits with 0 only if promoting this node loses no acknowledged commit."""

import logging
import sys
import time

import psutil

from fedrouter.cluster.store.configuration import NodeConfiguration, load_node_configuration
from fedrouter.cluster.store.coordination import Coordination
from fedrouter.cluster.store.election import find_promotion_obstacle
from fedrouter.cluster.store.server_monitor import ServerPoller
from fedrouter.errors import RetryLaterError
from fedrouter.logging_setup import configure_logging

# The peer follows the new holder of the leader lock after one Patroni cycle, which can take several seconds while a
# machine does not answer. After a refusal, Patroni keeps this node out of the leader race for 20 s.
_TIMEOUT_SECONDS = 12.0
_POLL_INTERVAL_SECONDS = 0.1

logger = logging.getLogger("fedrouter.cluster.store.promotion")


def _is_patroni_running(supervisor_pid: int) -> bool:
    """Patroni is this process's parent and the supervisor's child, until it dies."""
    return [process.pid for process in psutil.Process().parents()[1:2]] == [supervisor_pid]


def authorize_promotion(configuration: NodeConfiguration, supervisor_pid: int) -> bool:
    coordination = Coordination(configuration)
    poller: ServerPoller | None = None
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    # After Patroni's death, this process could use up the permission that an election gives to the next one.
    while _is_patroni_running(supervisor_pid):
        try:
            state = coordination.read_state()
            if poller is None:
                # The previous primary has no vote, and a request to a paused one would cost a timeout.
                previous_name = state.promotion.name if state.promotion else None
                peers = [peer for peer in configuration.peers if peer.name != previous_name]
                poller = ServerPoller(configuration, [configuration.address, *peers])
            servers = poller.fetch_states()
            obstacle = find_promotion_obstacle(configuration.address, state.term, servers, state.promotion)
            if obstacle is None:
                if coordination.record_promotion(state, servers[configuration.name].position.timeline + 1):
                    logger.info("promotion_authorized", extra={"servers": servers})
                    return True
                obstacle = "the leader lock or the last promotion has changed"
        except RetryLaterError as error:
            obstacle = str(error)
        if time.monotonic() > deadline:
            logger.warning("promotion_refused", extra={"reason": obstacle})
            return False
        time.sleep(_POLL_INTERVAL_SECONDS)
    return False


if __name__ == "__main__":
    configure_logging()
    sys.exit(0 if authorize_promotion(load_node_configuration(sys.argv[1]), int(sys.argv[2])) else 1)
