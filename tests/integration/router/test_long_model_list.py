"""A list of allowed models that does not fit into a URL."""

import numpy as np

from fedrouter import RouterClient
from tests.support.routing import TOKEN, create_embeddings


def test_vector_batch_takes_a_list_of_any_length(publisher, start_node):
    publisher.publish_table(5)
    node, embeddings = start_node().wait_for_version(5), create_embeddings(50)
    other_models = [f"bedrock/us-east-1/provider.model-family:{index}" for index in range(500)]
    with RouterClient([node.url], token=TOKEN) as client:
        short, long = (
            client.route_batch(embeddings, input_tokens=np.arange(50) * 100, allowed_models=models, explore=False)
            for models in (["a", "b"], ["a", "b", *other_models])
        )
    assert list(long.models) == list(short.models) and set(long.models) == {"a", "b"}
