"""`AsyncRouterClient` without one of its mechanisms. journal/routing-client.md has the results.

python -m benchmarks.alternatives.client_variants VARIANT {failover,failover_local} [ARGUMENTS OF THAT BENCHMARK]
"""

import sys

from benchmarks.routing import failover, failover_local
from fedrouter.router.client import async_connections, dispatcher, nodes
from fedrouter.router.client.async_connections import LIMITS_BY_CLASS

BENCHMARKS = {"failover": failover, "failover_local": failover_local}
VARIANTS = {
    "no-pipelining": (dispatcher, "LIMITS_BY_CLASS", dict.fromkeys(LIMITS_BY_CLASS, LIMITS_BY_CLASS["large"])),
    "no-runs": (dispatcher, "_MAX_RUN_LENGTH", 1),
    "no-coalescing": (dispatcher, "_COALESCING_FACTOR", 1 << 20),
    "equal-turns": (nodes, "_TURN_SHARE_EXPONENT", 0),
    "long-suspension": (nodes, "_MIN_SUSPENSION_SECONDS", 0.5),
    "unlimited-growth": (async_connections, "GROWTH_INTERVAL_SECONDS", 0),
    "immediate-growth": (async_connections, "_BUSY_SECONDS", 0),
}

if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in VARIANTS or sys.argv[2] not in BENCHMARKS:
        sys.exit(f"{__doc__}\nVARIANT is one of {', '.join(VARIANTS)}")
    setattr(*VARIANTS[sys.argv.pop(1)])
    BENCHMARKS[sys.argv.pop(1)].main()
