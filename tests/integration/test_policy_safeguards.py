"""Margins, `min_quality`, screening and erasure, through real clients, a coordinator and a node."""

import contextlib

import numpy as np
import pytest
from scipy.special import expit

from fedrouter import RouterClient
from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import NoEligibleModelError, RetryLaterError
from fedrouter.formats.credentials import load_credentials
from tests.support.client_logs import MODELS, create_rows, get_topic_centers
from tests.support.cluster import run_cluster, run_command, wait_until

TOPIC_COUNT, FIRM_COUNT, DIMENSION = 16, 5, 64
CENTERS = get_topic_centers(TOPIC_COUNT, DIMENSION)
QUALITY = expit(np.random.default_rng(0).normal([-0.4, 0.1, 1.0], 0.4, (TOPIC_COUNT, 3)))
QUALITY[:2] = [0.45, 0.5, 0.62]


def create_log(firm, topics=range(TOPIC_COUNT)):
    """Return 300 rows per topic, with binary scores."""
    rows = create_rows(300 * len(topics), firm, topics, dimension=DIMENSION, noise=0.5)
    models, labels = np.array([MODELS.index(name) for name in rows.model]), (rows.embedding @ CENTERS.T).argmax(axis=1)
    scores = np.random.default_rng([firm, 1]).random(len(rows)) < QUALITY[labels, models]
    return rows.replace_columns(quality=scores.astype(float), cost=np.array([0.001, 0.002, 0.004])[models])


class Federation:
    def __init__(self, directory, admin, node, firm_count):
        self.directory, self.admin, self.node = directory, admin, node
        self.credentials = admin.add_firms({f"firm-{index}": 1000 for index in range(firm_count)})

    def run_round(self, logs):
        version = self.upload_logs(logs).table_version
        wait_until(lambda: self.get_served_version() == version)

    def upload_logs(self, logs):
        """The first `len(logs)` firms upload, unless their log is None. Return the closed round."""
        self.admin.open_round()
        for (name, credentials), log in zip(self.credentials.items(), logs, strict=False):
            if log is not None:
                upload_log(log.write_parquet(self.directory / f"{name}.parquet"), credentials, self.directory / name)
        return self.admin.close_round()

    def get_served_version(self):
        with contextlib.suppress(RetryLaterError):
            return self.node.route(CENTERS[-1]).table_version


@pytest.fixture
def federation(request, tmp_path):
    with (
        run_cluster(tmp_path / "cluster", dimension=DIMENSION) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        RouterClient([cluster.routers[0].url], token=cluster.routers[0].token) as node,
    ):
        yield Federation(tmp_path, admin, node, getattr(request, "param", FIRM_COUNT))


def test_node_trusts_neither_lucky_samples_nor_an_estimate_without_samples(federation):
    logs = []
    for firm, lucky_count in enumerate([7, 8, 6, 0, 0]):
        rows = create_log(firm)
        is_lucky = (rows.client == "client-0") & (rows.model == "small")
        is_untried = (rows.client == "client-1") & (rows.model == "large")
        lucky_rows = rows[is_lucky][:lucky_count].replace_columns(quality=1.0 if firm < 2 else 0.5)
        logs.append(rows[~is_lucky & ~is_untried] + lucky_rows)
    federation.run_round(logs)

    assert federation.node.route(CENTERS[0]).model == "large"
    assert federation.node.route(CENTERS[1], allowed_models=["large"]).expected_quality > 0.65 > QUALITY[1, 2]
    with pytest.raises(NoEligibleModelError):
        federation.node.route(CENTERS[1], min_quality=0.65)
    assert federation.node.route(CENTERS[2], min_quality=QUALITY[2, 2] - 0.1).model == "large"


def test_node_does_not_rate_a_model_by_the_one_easy_topic_of_three_sources(federation):
    logs = []
    for firm in range(FIRM_COUNT):
        rows = create_log(firm, range(8))
        is_small, is_specialist = rows.model == "small", firm < 3
        small_rows = rows[is_small & ((rows.client == "client-0") == is_specialist)]
        other_rows = rows[~is_small].replace_columns(quality=0.6)
        logs.append(other_rows + small_rows.replace_columns(quality=0.9 if is_specialist else 0.3))
    federation.run_round(logs)

    qualities = [federation.node.route(center, allowed_models=["small"]).expected_quality for center in CENTERS[:8]]
    assert qualities == pytest.approx([0.9, *[0.3] * 7], abs=0.06)


def test_node_refuses_a_min_quality_that_only_the_easier_subject_of_a_region_reaches(federation):
    """A firm has 16 rows each of topics 0 and 1, too few for a centroid of either."""
    logs = []
    for firm in range(FIRM_COUNT):
        rows = create_log(firm, range(6))
        subjects = [rows[(rows.client == f"client-{topic}") & (rows.model == "large")][:16] for topic in (0, 1)]
        rows = rows[~np.isin(rows.client, ["client-0", "client-1"])]
        for subject, quality in zip(subjects, (0.55, 0.9), strict=True):
            rows += subject.replace_columns(quality=quality, embedding=subject.embedding + CENTERS[6] / 2)
        logs.append(rows)
    federation.run_round(logs)

    assert federation.node.route(CENTERS[0] + CENTERS[6] / 2, allowed_models=["large"]).expected_quality > 0.68
    with pytest.raises(NoEligibleModelError):
        federation.node.route(CENTERS[0] + CENTERS[6] / 2, min_quality=0.56)
    assert federation.node.route(CENTERS[2], min_quality=QUALITY[2, 2] - 0.1).model == "large"


@pytest.mark.parametrize("absent_count", [0, 1])
def test_erased_topic_leaves_the_next_table(federation, absent_count):
    logs = [create_log(firm, range(firm >= 3, TOPIC_COUNT)) for firm in range(FIRM_COUNT)]
    federation.run_round(logs)
    assert not federation.node.route(CENTERS[0]).is_unfamiliar
    for firm in range(3):
        run_command(
            "client", "erase", "--client", "client-0", "--state-directory", federation.directory / f"firm-{firm}"
        )
    federation.run_round(logs[: FIRM_COUNT - absent_count])
    assert federation.node.route(CENTERS[0]).is_unfamiliar


@pytest.mark.parametrize("is_erased", [False, True], ids=["rotation", "erasure"])
@pytest.mark.parametrize("misses_round", [False, True])
def test_upload_to_a_refused_round_replaces_the_firms_earlier_one(federation, is_erased, misses_round):
    logs = [create_log(firm, range(firm not in (0, 3, 4), 6)) for firm in range(FIRM_COUNT)]
    federation.run_round(logs)
    federation.run_round(logs[:3])
    assert not federation.node.route(CENTERS[0]).is_unfamiliar
    logs[0] = logs[0][logs[0].client != "client-0"]
    if is_erased:
        run_command("client", "erase", "--client", "client-0", "--state-directory", federation.directory / "firm-0")
    assert federation.upload_logs(logs[:1]).state == "refused"
    if misses_round:
        federation.run_round([None, *logs[1:]])
    federation.run_round(logs[:3])
    # As in a full round, the two remaining firms are too few for a region.
    assert federation.node.route(CENTERS[0]).is_unfamiliar


def test_node_quotes_the_full_price_although_every_source_pays_half(federation):
    logs = [create_log(firm, range(4)) for firm in range(FIRM_COUNT)]
    logs[:2] = [log.replace_columns(cost=log.cost * np.where(log.model == "large", 1, 0.5)) for log in logs[:2]]
    logs[2:] = [log[log.model != "medium"] for log in logs[2:]]
    federation.run_round(logs)
    assert federation.node.route(CENTERS[2], allowed_models=["medium"]).expected_cost == pytest.approx(0.002, rel=0.04)


@pytest.mark.parametrize("federation", [16], indirect=True)
def test_node_quotes_the_full_price_although_ten_of_twelve_sources_pay_half(federation):
    logs = [create_log(firm, range(4)) for firm in range(16)]
    logs[:10] = [log.replace_columns(cost=log.cost * np.where(log.model == "large", 1, 0.5)) for log in logs[:10]]
    logs[12:] = [log[log.model != "medium"] for log in logs[12:]]
    federation.run_round(logs)

    costs = [federation.node.route(CENTERS[2], allowed_models=[model]).expected_cost for model in MODELS]
    assert costs == pytest.approx([0.001, 0.002, 0.004], rel=0.04)


def test_absent_firm_does_not_keep_a_revoked_firms_evidence(federation):
    logs = [create_log(firm, range(4)) for firm in range(FIRM_COUNT)]
    logs[1:] = [log[log.model != "small"] for log in logs[1:]]
    federation.credentials |= federation.admin.add_firms({"absent": 100})
    federation.run_round(logs)
    assert federation.node.route(CENTERS[0], allowed_models=["small"], min_quality=0.01).model == "small"
    federation.admin.revoke_member("firm-0")
    del federation.credentials["firm-0"]
    federation.run_round(logs[1:])
    with pytest.raises(NoEligibleModelError):
        federation.node.route(CENTERS[0], allowed_models=["small"], min_quality=0.01)
