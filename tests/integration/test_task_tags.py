"""Task tags through an operator's command, real clients, a coordinator and a node."""

import contextlib

from fedrouter import RouterClient
from fedrouter.client.upload.preview import preview_upload
from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from tests.support.cluster import run_cluster, run_command, wait_until
from tests.unit.policy.test_tasks import DIMENSION, MODELS, QUERIES, TASKS, create_log


def test_published_tags_reach_the_uploads_the_table_and_the_node(tmp_path):
    with (
        run_cluster(tmp_path / "cluster", MODELS, dimension=DIMENSION) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        RouterClient([cluster.routers[0].url], token=cluster.routers[0].token) as node,
    ):
        command = "admin", "--credentials", cluster.admin_credentials
        run_command(*command, "configure", "--tasks", "Review, draft,research")
        assert admin.get_status().tasks == TASKS
        assert 'tasks=["draft","research","review"]' in run_command(*command, "history").stdout
        all_credentials = admin.add_firms({f"firm-{index}": 1000 for index in range(6)})
        admin.open_round()
        for index, (name, credentials) in enumerate(all_credentials.items()):
            path = create_log(index).write_parquet(tmp_path / f"{name}.parquet")
            preview = preview_upload(path, credentials, tmp_path / name)
            assert {entry.task for entry in preview.period_sums} == set(TASKS)
            upload_log(path, credentials, tmp_path / name)
        version = admin.close_round().table_version

        def is_served():
            with contextlib.suppress(RetryLaterError):
                return node.route(QUERIES[0]).table_version == version

        wait_until(is_served)
        assert node.get_table_info().tasks == TASKS
        assert [node.route(QUERIES[0], task=task).model for task in TASKS] == list(MODELS)
        assert [set(node.route_batch(QUERIES, task=task).models) for task in TASKS] == [{"a"}, {"b"}, {"c"}]
