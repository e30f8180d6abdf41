"""One server that plays the model providers, the hosted embedder and the firm's proxy, and records what it gets."""

import asyncio
import base64
import json
import re
import zlib

import httpx
import numpy as np
from aiohttp import web

from fedrouter.formats.summary import Summary
from tests.faults.leaks.history import PARTIES, PLANTED_WORDS, EmbedderCall, ModelCall, Upload
from tests.support.mock_upstream import USAGE

DIMENSION = 64
_FORWARDED_HEADERS = re.compile("authorization|content-type|fedrouter-.*", re.IGNORECASE)


def embed_text(text):
    """Only a planted word changes its coordinate, so a centroid shows exactly whether a member has that word."""
    vector = np.zeros(DIMENSION, "<f4")
    for word in re.findall("[a-z]+", text.lower()) or ["?"]:
        if word in PLANTED_WORDS:
            vector[PLANTED_WORDS.index(word)] = 5 if word in PARTIES else 50
        else:
            generator = np.random.default_rng(zlib.crc32(word.encode()))
            vector[len(PLANTED_WORDS) :] += generator.normal(size=DIMENSION - len(PLANTED_WORDS))
    return vector


class RecordingServer:
    """The paths `/SENDER/PROVIDER/v1/...` are the providers'. It forwards any other to `coordinator_url`."""

    def __init__(self, events):
        self._events, self.coordinator_url, self.refuses_uploads = events, None, False

    def format_url(self, sender, provider):
        return f"http://127.0.0.1:{self.port}/{sender}/{provider}/v1"

    async def handle_request(self, request):
        body, (sender, provider, *_) = await request.content.read(), request.path.split("/")[1:]
        if sender == "v1":
            return await self._forward_request(request, body)
        fields = json.loads(body)
        if provider == "embedder":
            self._events += [EmbedderCall(sender, text) for text in fields["input"]]
            vectors = (base64.b64encode(embed_text(text)).decode() for text in fields["input"])
            return web.json_response(
                {"data": [{"index": row, "embedding": value} for row, value in enumerate(vectors)]}
            )
        self._events.append(ModelCall(sender, provider, fields["model"], body.decode()))
        message = {"role": "assistant", "content": json.dumps({"score": zlib.crc32(body) % 100 / 100})}
        choices = [{"index": 0, "message": message, "finish_reason": "stop"}]
        return web.json_response({"id": "c", "model": fields["model"], "choices": choices, "usage": USAGE})

    async def _forward_request(self, request, body):
        if request.method == "PUT" and self.refuses_uploads:
            reply = httpx.Response(503)
        else:
            headers = {name: value for name, value in request.headers.items() if _FORWARDED_HEADERS.fullmatch(name)}
            url, options = self.coordinator_url + request.path_qs, {"timeout": 60, "trust_env": False}
            reply = await asyncio.to_thread(
                httpx.request, request.method, url, content=body, headers=headers, **options
            )
        if request.method == "PUT":
            summary = Summary.from_bytes(body)
            masses = dict(zip(PLANTED_WORDS, (summary.sizes @ summary.centroids).tolist(), strict=False))
            self._events.append(Upload(body, masses, reply.is_success))
        headers = {name: value for name, value in reply.headers.items() if _FORWARDED_HEADERS.fullmatch(name)}
        return web.Response(body=reply.content, status=reply.status_code, headers=headers)
