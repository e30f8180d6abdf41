"""World families. Each changes the default world in one way in which real data differs."""

from dataclasses import dataclass
from typing import Literal

from fedrouter.errors import InvalidInputError


@dataclass(frozen=True)
class WorldSettings:
    """Parameters of a family. Effects on quality are in logits unless stated otherwise."""

    # Scale of the variation of quality and cost between the queries of one topic.
    query_effect: float = 0.6
    # If true, that variation follows other directions in each practice area, and two of its terms are not linear.
    is_nonlinear: bool = False
    # Norm of the vector that all embeddings share; the rest of an embedding has a norm near 1.
    shared_mean_norm: float = 0.0
    # The variance of dimension i is proportional to (i + 4) ** -spectrum_exponent.
    spectrum_exponent: float = 0.0
    # Share of queries made from one of the firm's templates; half are exact repeats.
    template_share: float = 0.0
    rare_topic_count: int = 0
    rare_topic_share: float = 0.0
    # "discrete": even firms give binary scores, and odd firms five-level scores.
    score_type: Literal["continuous", "discrete"] = "continuous"
    has_heavy_tailed_costs: bool = False
    # Standard deviation of a firm's additive grader offset, in quality points.
    grader_offset_std: float = 0.05
    # Leniency per standard deviation of the mean price rank of the firm's models; cheap models get lenient graders.
    grader_price_effect: float = 0.0
    # Log odds of logging a model, per unit of query difficulty and standard deviation of the model's price rank.
    selection_effect: float = 0.0
    # Share of a firm's traffic that moves to other topics between the first and the last row of its log.
    topic_drift_share: float = 0.0
    skill_drift_std: float = 0.0
    price_change_factors: tuple[float, ...] = ()
    # Standard deviation of a firm's own true preference for each model.
    firm_preference_std: float = 0.0

    @property
    def has_drift(self) -> bool:
        return bool(self.topic_drift_share or self.skill_drift_std or self.price_change_factors)


FAMILIES = {
    # Quality and cost vary between topics and within each topic.
    "default": WorldSettings(),
    # Quality and cost are constant within each topic.
    "flat": WorldSettings(query_effect=0.0),
    # Variation within a topic is not linear and differs by area.
    "nonlinear": WorldSettings(is_nonlinear=True),
    # Embeddings have a large shared mean, a decaying spectrum and repeated templates.
    "anisotropic": WorldSettings(shared_mean_norm=1.7, spectrum_exponent=0.8, template_share=0.3),
    # Scores are binary or have five levels, and costs are heavy-tailed.
    "discrete": WorldSettings(score_type="discrete", has_heavy_tailed_costs=True),
    # Firms that tried cheap models grade leniently, and the others strictly.
    "graders": WorldSettings(grader_price_effect=0.6),
    # Firms sent hard queries to expensive models.
    "confounded": WorldSettings(selection_effect=1.0),
    # A quarter of the traffic is in 600 rare topics.
    "rare-topics": WorldSettings(rare_topic_count=600, rare_topic_share=0.25),
    # Topics and model skills drift over the log, and three prices change.
    "drift": WorldSettings(topic_drift_share=0.5, skill_drift_std=0.2, price_change_factors=(0.25, 0.5, 2.0)),
    # Firms differ in which model is best for the same query.
    "heterogeneous": WorldSettings(firm_preference_std=0.5),
}


def get_family_settings(family: str) -> WorldSettings:
    if family not in FAMILIES:
        raise InvalidInputError(f"family={family!r}, expected one of {', '.join(FAMILIES)}")
    return FAMILIES[family]
