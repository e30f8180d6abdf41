"""The steps of one event loop fill their groups together."""

import asyncio

from fedrouter.integrations.shared_step import SharedStep, has_filling_group


def test_steps_start_by_rank_and_neither_waits_for_or_fails_the_other():
    async def run_steps():
        async def run_first_step(group):
            groups.append(list(group.values()))
            await gate.wait()
            raise OSError

        async def run_last_step(group):
            groups.append(list(group.values()))

        gate, first_step, last_step = asyncio.Event(), SharedStep(run_first_step), SharedStep(run_last_step, rank=1)
        futures = [last_step.add_item("c"), first_step.add_item("a"), first_step.add_item("b")]
        await futures[0]
        assert not has_filling_group()
        gate.set()
        return await asyncio.gather(*futures, return_exceptions=True)

    groups = []
    assert list(map(type, asyncio.run(run_steps()))) == [type(None), OSError, OSError]
    assert groups == [["a", "b"], ["c"]]
