"""Serves the console. A browser sends the admin token as the password of HTTP Basic authentication.

The API accepts only Bearer tokens, so the credentials that a browser remembers cannot change anything.
"""

from functools import partial

from fastapi import FastAPI, Request, Response
from fastapi.responses import HTMLResponse, RedirectResponse

from fedrouter.coordinator.api.requests import authenticate_token, get_basic_password, redact_store_error
from fedrouter.coordinator.console.pages import Console, render_error
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.errors import AuthenticationError, AuthorizationError, FedRouterError

_HEADERS = {
    "content-security-policy": (
        "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'"
    ),
    "cache-control": "no-store",
    "referrer-policy": "no-referrer",
    "x-content-type-options": "nosniff",
}
_CHALLENGE = {"www-authenticate": 'Basic realm="fedrouter console", charset="UTF-8"'}
_LOGIN_MESSAGE = "Sign in with any user name, and the token in an operator's credentials file as the password."


async def report_missing_page(request: Request) -> Response:
    return HTMLResponse(render_error("This page does not exist."), 404, _HEADERS)


def add_console_routes(application: FastAPI, follower: StoreFollower) -> None:
    console = Console(follower.store)

    async def serve_page(route: str, request: Request) -> Response:
        token = ""
        try:
            token = get_basic_password(request)
            await authenticate_token(follower, token, ["admin"])
            values = {**request.query_params, **request.path_params}
            return HTMLResponse(await follower.call(partial(console.render_page, route, values)), headers=_HEADERS)
        except (AuthenticationError, AuthorizationError):
            return HTMLResponse(render_error(_LOGIN_MESSAGE), 401, _HEADERS | _CHALLENGE)
        except FedRouterError as error:
            message = str(redact_store_error(error, follower, token))
            return HTMLResponse(render_error(message), error.http_status, _HEADERS)

    async def redirect_to_console(request: Request) -> Response:
        return RedirectResponse("/console")

    for route in console.pages:
        application.add_route(route, partial(serve_page, route))
    application.add_route("/console/", redirect_to_console)
    application.add_route("/console/{path:path}", report_missing_page)
    application.add_route("/", redirect_to_console)
