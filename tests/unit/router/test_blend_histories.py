"""After any history of publications, restarts and restores, the firm has the blend that was confirmed last."""

import random
import shutil

import pytest

from fedrouter.firm_store import blend as blend_topic
from fedrouter.policy.table.blend import load_blend
from fedrouter.policy.table.blend.rows import create_empty_blend
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.blend import BlendExchange, publish_blend
from tests.support.firm_store import save_store_backup


@pytest.mark.replicated
@pytest.mark.parametrize("seed", range(4))
def test_last_confirmed_blend_prevails(publisher, tmp_path, postgres_database_url, seed):
    def exchange_blend(index):
        exchanges[index].exchange_blend(store.run(blend_topic.get_blend_version))

    def settle_nodes():
        for index in [*rng.sample(range(3), 3), *range(3)]:
            exchange_blend(index)
        digests = {load_blend(node.get_blend_path()).digest for node in nodes}
        assert digests | {store.run(blend_topic.get_blend_version).digest} == {confirmed_blend.digest}

    rng, space = random.Random(seed), publisher.publish_table(1).embedding_space
    blends = [create_empty_blend(space, cost_weight=float(weight)) for weight in range(1, 4)]
    options = {"credentials": publisher.credentials, "store_url": postgres_database_url}
    nodes = [NodeSettings(data_directory=tmp_path / f"node-{index}", **options) for index in range(3)]
    store, exchanges = nodes[0].store, [BlendExchange(node) for node in nodes]
    publish_blend(store, confirmed_blend := blends[0])
    restore_store = save_store_backup(postgres_database_url)
    for index, node in enumerate(nodes):
        node.data_directory.mkdir()
        exchange_blend(index)
        shutil.copytree(node.data_directory, tmp_path / f"backup-{index}")
    for _ in range(80):
        node = nodes[index := rng.randrange(3)]
        match rng.choice(["put", "publish", "file", "poll", "poll", "restart", "old_disk", "restore"]):
            case "put":
                BlendExchange(node).replace_blend(confirmed_blend := rng.choice(blends))
            case "publish":
                publish_blend(store, confirmed_blend := rng.choice(blends))
            case "file":
                settle_nodes()
                (confirmed_blend := rng.choice(blends)).save(node.get_blend_path())
                exchanges[index] = rng.choice([exchanges[index], BlendExchange(node)])
                exchange_blend(index)
            case "poll":
                exchange_blend(index)
            case "restart":
                exchanges[index] = BlendExchange(node)
            case "old_disk":
                shutil.copytree(tmp_path / f"backup-{index}", node.data_directory, dirs_exist_ok=True)
                exchanges[index] = BlendExchange(node)
            case "restore":
                exchange_blend(index)  # Only this node need have the latest blend.
                restore_store()
                settle_nodes()
    settle_nodes()
    for node in nodes:
        node.store.close()
