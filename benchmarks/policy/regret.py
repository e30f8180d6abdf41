"""The shared table against every baseline."""

from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target, describe_value
from fedrouter.simulation.scoring import compare_scores, compute_costs_at_equal_quality, compute_spend_saved


def measure_regret(context: Context) -> dict:
    """Targets: at most half the published method's regret, at most the pooled ridge's, and at full size at most
    a tenth of the local routers'.
    """
    regret = context.first_score.mean_regret
    local_regret = context.load_baseline("local")[0].mean_regret
    published, published_details = context.load_baseline("published")
    ridge_regret = context.load_baseline("pooled-ridge")[0].mean_regret
    local_ratio = regret / local_regret
    return {
        "Single": context.load_baseline("single")[0].mean_regret,
        "Local": local_regret,
        "Published (K)": f"{published.mean_regret:.4f} ({published_details['region_count']})",
        "Pooled ridge": ridge_regret,
        "Shared": regret,
        "/ published": check_target(regret / published.mean_regret, regret <= published.mean_regret / 2),
        "/ pooled ridge": check_target(regret / ridge_regret, regret <= ridge_regret),
        "/ local": (
            check_target(local_ratio, local_ratio <= 0.1, ".3f")
            if context.case.size == "full"
            else describe_value(local_ratio, ".3f")
        ),
    }


def measure_firm_gains(context: Context) -> dict:
    """Target: every firm gains over its own router. A gain is significant if its paired 95% interval excludes 0."""
    score, (local_score, _) = context.first_score, context.load_baseline("local")
    comparison = compare_scores(score, local_score)
    worst_index = comparison.worst_firm_index
    return {
        "Firms won": check_target(comparison.won_count, comparison.won_count == context.world.firm_count, ".0f"),
        "Significantly": comparison.significant_won_count,
        "Smallest gain": f"{comparison.gains[worst_index]:+.4f} ± {comparison.error_bars[worst_index]:.4f}",
        "Mean gain": float(comparison.gains.mean()),
        "Highest firm regret": float(score.firm_regrets.max()),
        "Spend saved": describe_value(compute_spend_saved(compute_costs_at_equal_quality(score, local_score)), ".0%"),
        "Flagged": len(context.first_round.flagged_firms),
    }
