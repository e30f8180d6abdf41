"""The joint solution for the regions' scores, the linear term and the sources' effects.

A source is one firm and one model. Firms specialize and regions have positions, so all three are confounded, and
updating them in turn would take hundreds of iterations.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import LinearOperator, cg

from fedrouter.policy.builder.model.design import Design, sum_cells
from fedrouter.policy.builder.model.effects import ROOT_VARIANCE, RegionEffects
from fedrouter.policy.builder.model.linear import LinearSystem, LinearUncertainty
from fedrouter.policy.builder.model.shrinkage import Floats, TreePosterior, TreeSolver

_RELATIVE_TOLERANCE = 1e-5


class SourcePrior(NamedTuple):
    firm_variances: Floats  # [firm_count]; of the effect that a firm's sources share.
    source_variances: Floats  # [firm_count, M]


class Contributions(NamedTuple):
    """Observations `weighted_sums / precisions` of a region's score plus a source's effect, one for each such pair."""

    precisions: Floats
    weighted_sums: Floats


class JointFit(NamedTuple):
    """`precisions` and `weighted_sums` [K, M] are the regions' observations, net of the other two terms."""

    solver: TreeSolver
    posterior: TreePosterior
    precisions: Floats
    weighted_sums: Floats
    source_effects: Floats  # [firm_count, M]
    linear_step: Floats  # [L, M]
    linear_uncertainty: LinearUncertainty
    trend_step: Floats  # [K, M]; `linear_step` at the regions' centers.
    trend_variances: Floats  # [K, M]; what the linear term's error adds to the variances of `posterior`.


def fit_jointly(
    design: Design, regions: RegionEffects, prior: SourcePrior, contributions: Contributions,
    initial_effects: Floats, linear: LinearSystem, max_step_count: int,
) -> JointFit:  # fmt: skip
    """Eliminate the regions, and solve for the source effects and a linear step by preconditioned conjugate gradients.

    The unknowns have one more row, a mean effect per model. It takes the slowest direction, a model's level, out of
    the iteration, and is then left to the regions.
    """
    firm_count, model_count = initial_effects.shape
    indices = design.contribution_region_models, design.contribution_firm_models
    precisions, region_sums = (sum_cells(indices[0], values, *regions.scores.shape) for values in contributions)
    source_precisions, source_sums = (sum_cells(indices[1], values, *initial_effects.shape) for values in contributions)
    starts = indices[1].searchsorted(np.arange(initial_effects.size + 1))
    coupling = sparse.csc_array((contributions.precisions, indices[0], starts), (precisions.size, initial_effects.size))
    transposed_coupling, solver = coupling.T, regions.create_solver(precisions)
    # A firm's prior precision is a diagonal matrix minus one of rank 1, so its inverse has a closed form.
    diagonal = 1 / prior.source_variances
    totals = diagonal.sum(axis=1, keepdims=True) + 1 / prior.firm_variances[:, None]
    shares = diagonal / (diagonal + source_precisions)
    marginal_precisions = shares * source_precisions
    marginal_totals = marginal_precisions.sum(axis=1, keepdims=True) + 1 / prior.firm_variances[:, None]
    level_information = np.diag(marginal_precisions.sum(axis=0) + 1 / ROOT_VARIANCE)
    level_information -= marginal_precisions.T @ (marginal_precisions / marginal_totals)
    level_covariance = np.linalg.inv(level_information)

    coordinates, initial_posterior = design.region_coordinates, solver.compute_posterior(region_sums)
    # The share of an error in the trend that a region's own evidence does not correct.
    prior_shares = np.maximum(1 - precisions * initial_posterior.variances, 0)
    uncertainty = linear.compute_uncertainty(coordinates.T**2 @ (precisions * prior_shares), design.similarity)

    def split_unknowns(vector: Floats) -> list[Floats]:
        return np.split(vector.reshape(-1, model_count), [firm_count, firm_count + 1])

    def apply_prior(effects: Floats) -> Floats:
        return np.asarray(diagonal * (effects - (diagonal * effects).sum(axis=1, keepdims=True) / totals))

    def solve_firms(sums: Floats) -> Floats:
        shared = (shares * sums).sum(axis=1, keepdims=True) / marginal_totals
        return np.asarray(shares * (sums / diagonal + shared))

    def sum_by_region(effects: Floats) -> Floats:
        return np.asarray(coupling @ effects.ravel()).reshape(precisions.shape)

    def sum_by_source(scores: Floats) -> Floats:
        return np.asarray(transposed_coupling @ scores.ravel()).reshape(initial_effects.shape)

    def project_sums(region_totals: Floats, source_totals: Floats) -> Floats:
        """Return each unknown's weighted sum of the observations with these totals, less what the regions absorb."""
        scores = solver.compute_means(region_totals)
        sums = source_totals - sum_by_source(scores)
        return np.vstack([sums, sums.sum(axis=0), coordinates.T @ (region_totals - precisions * scores)]).ravel()

    def multiply(vector: Floats) -> Floats:
        deviations, means, step = split_unknowns(vector)
        effects, trend = deviations + means, coordinates @ step
        totals = sum_by_region(effects) + precisions * trend, source_precisions * effects + sum_by_source(trend)
        penalties = np.vstack([apply_prior(deviations), means / ROOT_VARIANCE, linear.multiply_step(step)])
        return np.asarray(project_sums(*totals) + penalties.ravel())

    def precondition(vector: Floats) -> Floats:
        sums, total, linear_sums = split_unknowns(vector)
        means = (total - (source_precisions * solve_firms(sums)).sum(axis=0)) @ level_covariance
        step = uncertainty.solver.compute_means(linear_sums) * linear.prior_variances
        return np.vstack([solve_firms(sums - source_precisions * means), means, step]).ravel()

    start = np.append(initial_effects, np.zeros(model_count + linear.gradient.size))
    residuals = project_sums(region_sums, source_sums) - multiply(start)
    residuals[len(residuals) - linear.gradient.size :] += linear.gradient.ravel()
    matrix, inverse = (LinearOperator((len(start),) * 2, entry, dtype=float) for entry in (multiply, precondition))
    steps = cg(matrix, residuals, rtol=_RELATIVE_TOLERANCE, maxiter=max_step_count, M=inverse)[0]
    effects, _, linear_step = split_unknowns(start + steps)
    trend_step = coordinates @ linear_step
    weighted_sums = region_sums - sum_by_region(effects) - precisions * trend_step
    trend_variances = coordinates**2 @ uncertainty.variances * prior_shares
    trend_variances *= prior_shares / (1 + precisions * trend_variances)
    return JointFit(
        solver, solver.compute_posterior(weighted_sums), precisions, weighted_sums, effects, linear_step,
        uncertainty, trend_step, trend_variances,
    )  # fmt: skip
