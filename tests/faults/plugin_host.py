"""Chat requests through LiteLLM's SDK and the plug-in, with replies in the form of the gateway's."""

import asyncio
import functools
import os
import threading
import tomllib
from pathlib import Path

os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"

import litellm
import openai

from fedrouter.integrations.litellm_plugin import RoutingPlugin, get_decision
from tests.faults.completions import encode_event


def create_completion_handler(router, config_path):
    """Return a thread-safe function from a request's fields to the status, the reply and its headers."""
    config, lock = tomllib.loads(Path(config_path).read_text()), threading.Lock()
    upstreams = config["upstreams"]
    keywords = {name: config[name] for name in ("monthly_budget", "when_budget_spent") if name in config}
    prices = {name: {key: entry[key] for key in entry.keys() - {"base_url"}} for name, entry in upstreams.items()}

    @functools.cache
    def start_litellm():
        """This runs after the fork, because an event loop's thread would not survive it."""
        loop, models = asyncio.new_event_loop(), {name: f"openai/{name}" for name in upstreams}
        threading.Thread(target=loop.run_forever, daemon=True).start()
        parameters = [{"model": models[name], "api_base": entry["base_url"]} for name, entry in upstreams.items()]
        model_list = [{"model_name": "auto", "litellm_params": entry | {"api_key": "none"}} for entry in parameters]
        plugin = RoutingPlugin(router, models=models, model_settings=prices, **keywords)
        # A cooldown would exclude a model without a trace in the reply, so the decision could not be replayed.
        return loop, litellm.Router(model_list=model_list, plugins=[plugin], num_retries=2, disable_cooldowns=True)

    def complete_chat(fields):
        with lock:
            loop, llm_router = start_litellm()
        metadata = {"fedrouter": fields.pop("fedrouter")}
        try:
            reply = asyncio.run_coroutine_threadsafe(llm_router.acompletion(**fields, metadata=metadata), loop).result()
        except openai.APIError as error:
            return error.status_code, {"error": {"message": str(error)}}
        if fields.get("stream"):
            return 200, _generate_events(reply, get_decision(metadata), loop)
        decision, choices = get_decision(metadata), [{"message": {"content": reply.choices[0].message.content}}]
        return 200, {"choices": choices, "fedrouter": decision}, decision.create_headers()

    return complete_chat


def _generate_events(stream, decision, loop):
    async def read_chunk():
        return await anext(stream, None)

    yield encode_event({"fedrouter": decision})
    try:
        while (chunk := asyncio.run_coroutine_threadsafe(read_chunk(), loop).result()) is not None:
            yield encode_event({"choices": [{"delta": {"content": entry.delta.content}} for entry in chunk.choices]})
    except openai.APIError as error:
        yield encode_event({"error": {"message": type(error).__name__}})
    else:
        yield b"data: [DONE]\n\n"
