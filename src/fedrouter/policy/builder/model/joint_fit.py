"""The exact joint solution for the regions' scores and the sources' effects. A source is one firm and one model.

Firms specialize, so the two are confounded, and updating them in turn would take hundreds of iterations.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import LinearOperator, cg

from fedrouter.policy.builder.model.design import Design, sum_cells
from fedrouter.policy.builder.model.effects import ROOT_VARIANCE, RegionEffects
from fedrouter.policy.builder.model.shrinkage import Floats, TreePosterior, TreeSolver

_MAX_ITERATION_COUNT, _RELATIVE_TOLERANCE = 15, 1e-5


class SourcePrior(NamedTuple):
    firm_variances: Floats  # [firm_count]; of the effect that a firm's sources share.
    source_variances: Floats  # [firm_count, M]


class Contributions(NamedTuple):
    """Observations `weighted_sums / precisions` of a region's score plus a source's effect, one for each such pair."""

    precisions: Floats
    weighted_sums: Floats


class JointFit(NamedTuple):
    """`precisions` and `weighted_sums` [K, M] are the regions' observations, net of the source effects."""

    solver: TreeSolver
    posterior: TreePosterior
    precisions: Floats
    weighted_sums: Floats
    source_effects: Floats  # [firm_count, M]


def fit_jointly(
    design: Design, regions: RegionEffects, prior: SourcePrior, contributions: Contributions, initial_effects: Floats
) -> JointFit:
    """Eliminate the regions, and solve for the source effects by preconditioned conjugate gradients.

    The unknowns have one more row, a mean effect per model. It takes the slowest direction, a model's level, out of
    the iteration, and is then left to the regions.
    """
    firm_count, model_count = initial_effects.shape
    indices = design.contribution_region_models, design.contribution_firm_models
    precisions, region_sums = (sum_cells(indices[0], values, *regions.scores.shape) for values in contributions)
    source_precisions, source_sums = (sum_cells(indices[1], values, *initial_effects.shape) for values in contributions)
    coupling = sparse.coo_array((contributions.precisions, indices), (precisions.size, initial_effects.size))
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

    def apply_prior(effects: Floats) -> Floats:
        return np.asarray(diagonal * (effects - (diagonal * effects).sum(axis=1, keepdims=True) / totals))

    def solve_firms(sums: Floats) -> Floats:
        shared = (shares * sums).sum(axis=1, keepdims=True) / marginal_totals
        return np.asarray(shares * (sums / diagonal + shared))

    def sum_by_region(effects: Floats) -> Floats:
        return np.asarray(coupling @ effects.ravel()).reshape(precisions.shape)

    def sum_by_source(scores: Floats) -> Floats:
        return np.asarray(transposed_coupling @ scores.ravel()).reshape(initial_effects.shape)

    def append_total(sums: Floats) -> Floats:
        return np.vstack([sums, sums.sum(axis=0)]).ravel()

    def multiply(vector: Floats) -> Floats:
        deviations, means = np.split(vector.reshape(-1, model_count), [firm_count])
        effects = deviations + means
        sums = source_precisions * effects - sum_by_source(solver.compute_means(sum_by_region(effects)))
        return np.asarray(append_total(sums) + np.vstack([apply_prior(deviations), means / ROOT_VARIANCE]).ravel())

    def precondition(vector: Floats) -> Floats:
        sums, total = np.split(vector.reshape(-1, model_count), [firm_count])
        means = (total - (source_precisions * solve_firms(sums)).sum(axis=0)) @ level_covariance
        return np.vstack([solve_firms(sums - source_precisions * means), means]).ravel()

    start = np.append(initial_effects, np.zeros(model_count))
    residuals = append_total(source_sums - sum_by_source(solver.compute_means(region_sums))) - multiply(start)
    matrix, inverse = (LinearOperator((len(start),) * 2, entry, dtype=float) for entry in (multiply, precondition))
    step = cg(matrix, residuals, rtol=_RELATIVE_TOLERANCE, maxiter=_MAX_ITERATION_COUNT, M=inverse)[0]
    effects = initial_effects + step.reshape(-1, model_count)[:-1]
    weighted_sums = region_sums - sum_by_region(effects)
    return JointFit(solver, solver.compute_posterior(weighted_sums), precisions, weighted_sums, effects)
