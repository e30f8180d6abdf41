"""The whole loop on real processes: text, decision, simulated answer, feedback, round, better table."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import openai

from fedrouter.simulation.model_server import get_text_query
from fedrouter.simulation.world import create_world
from tests.support.gateway import run_server_command

EXAMPLE_PATH = Path(__file__).parents[3] / "docs" / "examples" / "feedback_loop.py"


def test_feedback_improves_the_table(tmp_path):
    result = subprocess.run([sys.executable, EXAMPLE_PATH, tmp_path], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    first, second = re.findall(r"table_version=(\d+) .*utility=([\d.]+)", result.stdout)
    assert int(second[0]) > int(first[0])
    assert float(second[1]) > float(first[1]) + 0.02


def test_simulated_models_follow_the_world(tmp_path):
    text = "firm-002: draft a lease"
    firm_index, _, query = get_text_query(create_world(firm_count=10), text)
    with (
        run_server_command(tmp_path / "models.log", "gateway", "simulate-models") as server,
        openai.OpenAI(base_url=server.base_url, api_key="unused") as client,
    ):
        for encoding_format in (openai.omit, "float"):
            reply = client.embeddings.create(model="simulated", input=["other", text], encoding_format=encoding_format)
            np.testing.assert_allclose(reply.data[1].embedding, query.embeddings[0], atol=1e-6)
        request = {"model": "model-03", "messages": [{"role": "user", "content": text}]}
        completion = client.chat.completions.create(**request)
        *chunks, last = client.chat.completions.create(**request, stream=True, stream_options={"include_usage": True})
    assert firm_index == 2 and completion.simulation["expected_quality"] == query.quality[0, 2]
    assert "".join(chunk.choices[0].delta.content or "" for chunk in chunks) == completion.choices[0].message.content
    assert (chunks[-1].simulation, last.usage) == (completion.simulation, completion.usage)
