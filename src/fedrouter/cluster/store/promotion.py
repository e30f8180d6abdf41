"""Patroni's `pre_promote` script: exits with 0 only if promoting this node loses no acknowledged commit."""

import logging
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fedrouter.cluster.store.configuration import NodeConfiguration, load_node_configuration
from fedrouter.cluster.store.coordination import Coordination
from fedrouter.cluster.store.election import ServerState, find_promotion_obstacle
from fedrouter.cluster.store.server_monitor import ServerMonitor
from fedrouter.errors import RetryLaterError
from fedrouter.logging_setup import configure_logging

# The peer follows the new holder of the leader lock after one Patroni cycle, which can take several seconds while a
# machine does not answer. After a refusal, Patroni keeps this node out of the leader race for 20 s.
_TIMEOUT_SECONDS = 12.0
_POLL_INTERVAL_SECONDS = 0.1

logger = logging.getLogger("fedrouter.cluster.store.promotion")


def fetch_server_states(monitors: dict[str, ServerMonitor]) -> dict[str, ServerState]:
    """Return the states of the servers that answer, by name."""
    with ThreadPoolExecutor(len(monitors)) as executor:
        states = executor.map(ServerMonitor.fetch_state, monitors.values())
        return {name: state for name, state in zip(monitors, states, strict=True) if state}


def authorize_promotion(configuration: NodeConfiguration) -> bool:
    coordination = Coordination(configuration)
    monitors = {node.name: ServerMonitor(configuration, node) for node in configuration.nodes}
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while True:
        try:
            state = coordination.read_state()
            # The previous primary has no vote, and each request to a paused one would cost a timeout.
            previous_names = {state.promotion.name} - {configuration.name} if state.promotion else set()
            servers = fetch_server_states({name: monitors[name] for name in monitors.keys() - previous_names})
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


if __name__ == "__main__":
    configure_logging()
    sys.exit(0 if authorize_promotion(load_node_configuration(sys.argv[1])) else 1)
