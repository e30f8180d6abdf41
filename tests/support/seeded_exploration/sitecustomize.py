"""Makes a node's feedback files reproducible, in every process that has this directory in PYTHONPATH."""

from functools import partial
from random import Random

from fedrouter.router import exploration
from fedrouter.router.feedback import group_commit

exploration.Random = partial(Random, 0)
# Concurrent groups are written in any order, and the order of the rows decides the cells of an upload.
group_commit._MAX_RUNNING_GROUP_COUNT = 1
