"""300 models in families, through real clients, a coordinator and a node."""

import contextlib

import numpy as np
import pytest
from scipy.special import expit

from fedrouter import ModelSpec, RouterClient
from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from tests.support.client_logs import create_rows, get_topic_centers
from tests.support.cluster import run_cluster, wait_until

TOPIC_COUNT, DIMENSION, FIRM_COUNT = 12, 64, 6
CENTERS = get_topic_centers(TOPIC_COUNT, DIMENSION)
POOL = [ModelSpec(f"m{index}", family=f"f{index // 3}") for index in range(299)]
# Each firm has tried two variants of each of these families. Each family is the best on a third of the topics.
TRIED_FAMILIES = [0, 50, 98]
FAMILY_LOGITS = np.where(np.arange(TOPIC_COUNT)[:, None] % 3 == np.arange(3), 1.2, -0.6)


def create_log(firm):
    """Firms 0 to 2 have also tried `next`, of the last family, but only on the first half of the topics."""
    indices = [3 * family + (firm + step) % 3 for family in TRIED_FAMILIES for step in range(2)]
    families = {f"m{index}": TRIED_FAMILIES.index(index // 3) for index in indices} | {"next": 2}
    rows = create_rows(6000, firm, range(TOPIC_COUNT), list(families), DIMENSION, noise=0.5)
    topics = (rows.embedding @ CENTERS.T).argmax(axis=1)
    quality = expit(FAMILY_LOGITS[topics, [families[name] for name in rows.model]] + 0.5 * (rows.model == "next"))
    rows = rows.replace_columns(quality=1.0 * (np.random.default_rng(firm).random(len(rows)) < quality), cost=0.001)
    return rows[(rows.model != "next") | ((topics < TOPIC_COUNT // 2) & (firm < 3))]


def test_new_version_takes_its_familys_profile_on_topics_where_nobody_has_tried_it(tmp_path):
    with (
        run_cluster(tmp_path / "cluster", POOL, dimension=DIMENSION) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        RouterClient([cluster.routers[0].url], token=cluster.routers[0].token) as node,
    ):
        admin.add_model("next", family="f98", effort="high")
        assert admin.list_models()[:-1] == tuple(POOL)
        all_credentials = admin.add_firms({f"firm-{index}": 1000 for index in range(FIRM_COUNT)})
        admin.open_round()
        for index, (name, credentials) in enumerate(all_credentials.items()):
            upload_log(create_log(index).write_parquet(tmp_path / f"{name}.parquet"), credentials, tmp_path / name)
        version = admin.close_round().table_version

        def is_served():
            with contextlib.suppress(RetryLaterError):
                return node.route(CENTERS[0]).table_version == version

        wait_until(is_served)
        models = node.route_batch(CENTERS).models
        qualities = [node.route(center, allowed_models=["next"]).expected_quality for center in CENTERS]
    assert [98 if name == "next" else int(name[1:]) // 3 for name in models] == TRIED_FAMILIES * 4
    assert models[2] == models[5] == "next"
    assert qualities == pytest.approx(expit(FAMILY_LOGITS[:, 2] + 0.5).tolist(), abs=0.1)
