import asyncio

import numpy as np
import pytest

from fedrouter.errors import FedRouterError, InvalidInputError, NoEligibleModelError
from fedrouter.router.audit.reader import find_record
from fedrouter.router.options import RouteOptions
from fedrouter.router.queries import Query
from tests.support.embedder import get_test_spec
from tests.support.routing import create_embeddings


def describe_outcome(outcome):
    if isinstance(outcome, FedRouterError):
        return type(outcome), str(outcome)
    return outcome.model, outcome.fallback_models, outcome.region, outcome.expected_cost, outcome.is_unfamiliar


def create_queries(dimension, count):
    """Valid and invalid queries of every kind, each with its own options."""
    rng, queries = np.random.default_rng(0), []
    for index, embedding in enumerate(create_embeddings(count, dimension)):
        options = RouteOptions(
            cost_weight=float(rng.choice([0, 3, 50, -1], p=[0.3, 0.3, 0.3, 0.1])),
            allowed_models=[None, ("b", "c"), ("unknown",)][rng.choice(3, p=[0.5, 0.4, 0.1])],
            input_tokens=[None, 40_000][rng.integers(2)], client=f"client-{index % 7}",
        )  # fmt: skip
        inputs = [
            {"text": "Draft a lease. " * (1 + index)}, {"embedding": embedding}, {}, {"embedding": embedding[1:]},
            {"embedding": 0 * embedding},
        ]  # fmt: skip
        queries.append(Query(options, **inputs[rng.choice(5, p=[0.4, 0.3, 0.1, 0.1, 0.1])]))
    return queries


def test_group_gives_each_query_the_outcome_and_the_record_that_it_gets_alone(publisher, open_router):
    dimension = publisher.publish_table(5, embedder=get_test_spec()).embedding_space.dimension
    router = open_router()
    outcomes = router.decide_queries(create_queries(dimension, 300))
    expected = [router.decide_queries([query])[0] for query in create_queries(dimension, 300)]
    assert list(map(describe_outcome, outcomes)) == list(map(describe_outcome, expected))
    assert {InvalidInputError, NoEligibleModelError} < set(map(type, outcomes))
    for pair in zip(outcomes, expected, strict=True):
        if not isinstance(pair[0], FedRouterError):
            first, second = (find_record(router.data_directory, router.flush_decision(d).decision_id) for d in pair)
            assert [np.asarray(field).tobytes() for field in first[2:]] == [np.asarray(f).tobytes() for f in second[2:]]


def test_text_without_an_embedder_fails_no_vector_of_its_group(publisher, open_router):
    embedding = create_embeddings(1, publisher.publish_table(5).embedding_space.dimension)[0]
    router = open_router()
    error, decision = router.decide_queries([Query(RouteOptions(), "Draft"), Query(RouteOptions(), None, embedding)])
    assert error.code == "no_embedder"
    assert describe_outcome(decision) == describe_outcome(router.table.route(embedding))


@pytest.mark.parametrize("convert_buffer", [np.asarray, memoryview])
def test_concurrent_calls_may_share_a_buffer_and_be_cancelled(publisher, open_router, convert_buffer):
    embeddings = create_embeddings(20, publisher.publish_table(5).embedding_space.dimension)
    router, buffer = open_router(), np.empty_like(embeddings[0])

    async def route_row(row):
        buffer[:] = embeddings[row]
        return await router.route_async(convert_buffer(buffer))

    async def route_rows():
        cancelled_task, *tasks = [asyncio.create_task(route_row(row)) for row in range(len(embeddings))]
        asyncio.get_running_loop().call_soon(cancelled_task.cancel)
        return await asyncio.gather(*tasks)

    decisions = asyncio.run(route_rows())
    assert list(map(describe_outcome, decisions)) == [describe_outcome(router.table.route(e)) for e in embeddings[1:]]
    assert "-0." in decisions[0].decision_id


@pytest.mark.parametrize("name", ["decide_queries", "flush_decisions_async"])
def test_exception_of_a_group_reaches_all_of_its_callers(publisher, open_router, monkeypatch, name):
    publisher.publish_table(5)
    router = open_router()
    monkeypatch.setattr(router, name, lambda values: [][0])

    async def route_rows():
        return await asyncio.gather(*map(router.route_async, create_embeddings(3)), return_exceptions=True)

    assert list(map(type, asyncio.run(route_rows()))) == [IndexError] * 3


def test_embedding_whose_conversion_raises_fails_alone_in_its_group(publisher, open_router):
    class Tensor:
        def __array__(self, dtype=None, copy=None):
            raise RuntimeError("the tensor requires a gradient")

    async def route_concurrently():
        return await asyncio.gather(*map(router.route_async, (Tensor(), "text", embedding)), return_exceptions=True)

    embedding = create_embeddings(1, publisher.publish_table(5).embedding_space.dimension)[0]
    router = open_router()
    *errors, decision = asyncio.run(route_concurrently())
    assert list(map(type, errors)) == [RuntimeError, InvalidInputError]
    assert describe_outcome(decision) == describe_outcome(router.table.route(embedding))
