"""Builds the page of `GET /report` in a process of its own, because a large firm's takes seconds of CPU time."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.http.server.messages import HttpError, convert_exception
from fedrouter.integrations.report.overview import UsageReader
from fedrouter.integrations.report.page import render_page

_MAX_CLIENT_COUNT = 500
# The worker gets two thirds of a core that they share. With less for the page, a browser could time out.
_NICE_INCREMENT = 3


class PageRequest(msgspec.Struct):
    store_url: str | None
    data_directory: str
    month: str
    baseline_model: str | None
    client: str | None


class _PageResult(msgspec.Struct):
    """`content` is the page, or the message of an error."""

    content: str
    http_status: int = 200
    code: str = ""


def build_page(request: PageRequest) -> str:
    """This blocks. The request goes through a pipe, because the store's URL may hold a password."""
    command = [sys.executable, "-P", "-m", __name__]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        os.setpriority(os.PRIO_PROCESS, process.pid, os.getpriority(os.PRIO_PROCESS, 0) + _NICE_INCREMENT)
        output = process.communicate(msgspec.json.encode(request))[0]
    if process.returncode:
        raise FedRouterError(f"the report's process ended with returncode={process.returncode}", "internal_error")
    result = msgspec.json.decode(output, type=_PageResult)
    if result.http_status != 200:
        header_lines = b"retry-after: 1\r\n" * (result.http_status == 503)
        raise HttpError(result.http_status, result.code, result.content, header_lines)
    return result.content


def _render_result(request: PageRequest) -> _PageResult:
    try:
        with FirmStore(request.store_url, Path(request.data_directory), is_reader=True) as store:
            reader = UsageReader(store, None, request.month)
            overview = reader.read_overview(request.baseline_model, request.client, _MAX_CLIENT_COUNT)
        return _PageResult(render_page(overview, is_served=True))
    except Exception as cause:
        error = convert_exception(cause)
        return _PageResult(str(error), error.http_status, error.code)


if __name__ == "__main__":
    sys.stdout.buffer.write(
        msgspec.json.encode(_render_result(msgspec.json.decode(sys.stdin.buffer.read(), type=PageRequest)))
    )
