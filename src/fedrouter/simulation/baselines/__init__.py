"""The routers that the shared table is compared with.

Each baseline's hyperparameters are chosen with the ground truth of the test queries, which no real router has.
The comparison is therefore biased in favor of the baselines.
"""

from fedrouter.simulation.baselines.ideal import score_best_single_model, score_oracle
from fedrouter.simulation.baselines.local import score_local_router, score_local_routers
from fedrouter.simulation.baselines.pooled import TunedScore, score_published_method

__all__ = [
    "TunedScore",
    "score_best_single_model",
    "score_local_router",
    "score_local_routers",
    "score_oracle",
    "score_published_method",
]
