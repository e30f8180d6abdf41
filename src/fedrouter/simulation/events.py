"""What can happen to a simulated cooperative during a year of rounds."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Event:
    """The differences from an unchanged year. Effects on quality are in logits unless stated otherwise."""

    # If negative, the most used model gets worse. If positive, a model with little traffic gets better.
    skill_change: float = 0.0
    # If true, `skill_change` applies only in the busiest practice area.
    is_in_one_area: bool = False
    # If set, the held-back model joins the pool, with this change to its skill.
    new_model_skill_change: float | None = None
    # The price of the most used model is multiplied by this factor, and that of a more expensive one divided by it.
    price_factor: float = 1.0
    is_price_entered: bool = True
    # Share of every firm's traffic that moves to practice areas which no log held.
    new_topic_share: float = 0.0

    # The remaining fields hold for the whole year.
    # If set, a log keeps only the rows of this many periods.
    retained_period_count: int | None = None
    # Quality points that the firms which tried the least tried model add to its scores.
    overrating: float = 0.0
    firm_preference_std: float = 0.0
    group_preference_std: float = 0.0
    graded_share: float = 1.0
    # If true, every third firm grades no answer, and therefore does not explore.
    has_firms_without_grades: bool = False
    has_token_counts: bool = True


WHOLE_YEAR_FIELDS = (
    "retained_period_count", "overrating", "firm_preference_std", "group_preference_std", "graded_share",
    "has_firms_without_grades", "has_token_counts",
)  # fmt: skip

EVENTS = {
    "unchanged": Event(),
    "worse": Event(skill_change=-1.0),
    "slightly-worse": Event(skill_change=-0.4),
    "better": Event(skill_change=1.0),
    "worse-in-area": Event(skill_change=-1.0, is_in_one_area=True),
    "better-in-area": Event(skill_change=1.0, is_in_one_area=True),
    "good-model": Event(new_model_skill_change=0.0),
    "poor-model": Event(new_model_skill_change=-2.0),
    "prices": Event(price_factor=3.0),
    "unentered-prices": Event(price_factor=3.0, is_price_entered=False),
    "new-topics": Event(new_topic_share=0.3),
    "expiry": Event(retained_period_count=6),
    "overrated": Event(overrating=0.3),
    "firms-differ": Event(firm_preference_std=0.5),
    "groups-differ": Event(firm_preference_std=0.1, group_preference_std=0.5),
    "few-grades": Event(graded_share=0.05),
    "one-percent-graded": Event(graded_share=0.01),
    "third-ungraded": Event(has_firms_without_grades=True),
    "no-token-counts": Event(has_token_counts=False),
}
