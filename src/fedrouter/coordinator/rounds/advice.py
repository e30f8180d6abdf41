"""The commands that end a held or refused round's incident, for the console and `fedrouter admin round`."""

from fedrouter.coordinator.rounds.rules import compute_weight_deficit
from fedrouter.formats.admin_messages import RoundOverview


def describe_next_step(report: RoundOverview) -> str | None:
    """Return sentences with each command between backticks, or None if the round needs no operator."""
    if report.state == "held":
        return (
            "The previous table stays in force. If the change is real, run `fedrouter admin round approve`. If it is a "
            "fault, fix it and run `fedrouter admin round reject --discard-periods`; without that option, the next "
            "uploads hold the same rows, and that round is held again."
        )
    if report.state != "refused":
        return None
    if report.sealed_ms is not None and compute_weight_deficit(report.credited_weight, report.registered_weight):
        return (
            "Have the missing firms upload, or correct their weights with `fedrouter admin firm set-weight`. The "
            "schedule or `fedrouter admin round open` starts the next round."
        )
    return "Once the cause is gone, the schedule or `fedrouter admin round open` starts the next round."
