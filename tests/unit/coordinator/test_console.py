"""The web console, over HTTP and in Chromium."""

import shutil

import pytest

from fedrouter.formats.messages import TablePoll
from fedrouter.http.transport import CoordinatorConnection
from tests.support.cluster import wait_until
from tests.support.coordinator import run_coordinator

MARKUP_NAME = "<script>alert(1)</script> & Co"
SECTIONS = ("", "/rounds", "/tables", "/firms", "/nodes")


@pytest.fixture(scope="module")
def coordinator(tmp_path_factory):
    with run_coordinator(tmp_path_factory.mktemp("console") / "coordinator") as coordinator:
        coordinator.login = ("anyone", coordinator.admin.credentials.token)
        coordinator.empty_pages = [coordinator.http.get(f"/console{path}", auth=coordinator.login) for path in SECTIONS]
        weights = {"x": 100, "y": 100, "z": 100, MARKUP_NAME: 150}
        coordinator.firms = firms = list(coordinator.admin.add_firms(weights).values())
        coordinator.run_round(firms[:3])
        coordinator.admin.add_model("<b>new</b>")
        coordinator.run_round(firms[:2])
        with CoordinatorConnection(firms[0]) as connection:
            connection.send_request("POST", "/v1/tables/poll", TablePoll(MARKUP_NAME))
        wait_until(coordinator.admin.list_nodes)
        yield coordinator


def test_pages_render_before_any_round(coordinator):
    assert [page.status_code for page in coordinator.empty_pages] == [200] * len(SECTIONS)
    assert "No round yet" in coordinator.empty_pages[0].text


def test_console_needs_the_admin_token_and_basic_authentication_cannot_write(coordinator):
    for login in (None, ("admin", "wrong"), ("x", coordinator.firms[0].token)):
        for path in SECTIONS:
            reply = coordinator.http.get(f"/console{path}", auth=login)
            assert (reply.status_code, reply.headers["www-authenticate"][:5]) == (401, "Basic")
    assert coordinator.http.post("/v1/admin/recover", auth=coordinator.login).status_code == 401


@pytest.mark.parametrize(("path", "status"), [("/rounds/1", 404), ("/tables/<i>", 400), ("?cost_weight=nan", 400)])
def test_bad_url_gets_an_error_page(coordinator, path, status):
    reply = coordinator.http.get(f"/console{path}", auth=coordinator.login)
    assert (reply.status_code, 'role="alert"' in reply.text) == (status, True)


@pytest.mark.skipif(shutil.which("chromium") is None, reason="needs chromium on PATH")
def test_operator_finds_a_refused_rounds_cause_in_a_browser(coordinator):
    from playwright.sync_api import sync_playwright

    urls, problems, (user_name, token) = [], [], coordinator.login
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(http_credentials={"username": user_name, "password": token})
        page.on("request", lambda request: urls.append(request.url))
        page.on("console", lambda message: problems.append(message.text))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.goto(coordinator.url)
        assert page.locator("svg circle.model").count() == 3
        page.locator(".notice a").click()
        assert "70 short of 60%" in page.locator(".notice").inner_text()
        assert MARKUP_NAME in page.locator("tr", has_text="enough alone").first.inner_text()
        page.get_by_role("link", name="Tables").click()
        page.locator("td a").first.click()
        page.get_by_label("cost_weight").fill("300")
        page.get_by_role("button", name="Apply").click()
        page.get_by_role("heading", name="Model mix at cost_weight 300").wait_for()
        assert "<b>new</b>" in page.locator("tr", has_text="added").inner_text()
        page.get_by_role("link", name="Nodes").click()
        assert MARKUP_NAME in page.locator("tr", has_text="lagging").inner_text()
        browser.close()
    assert problems == []
    assert all(url.startswith(coordinator.url) for url in urls)
