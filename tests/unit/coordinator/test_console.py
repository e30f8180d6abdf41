"""The web console, over HTTP and in Chromium."""

import contextlib
import shutil

import msgspec
import pytest
import trustme
from playwright.sync_api import sync_playwright

from fedrouter.coordinator.console.listing import filter_entries
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.coordinator.store import builds, members, retention, rounds, tables
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.table import ModelChange, TableData
from fedrouter.http.transport import CoordinatorConnection
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import (
    MODELS,
    StoreDriver,
    create_poll,
    find_free_port,
    run_coordinator,
)
from tests.support.samples import create_table_data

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
            connection.send_request("POST", "/v1/tables/poll", create_poll(connection, MARKUP_NAME))
        wait_until(coordinator.admin.list_nodes)
        yield coordinator


def test_pages_render_before_any_round(coordinator):
    assert [page.status_code for page in coordinator.empty_pages] == [200] * len(SECTIONS)
    assert "Enrol firms" in coordinator.empty_pages[0].text
    assert "round open" not in coordinator.empty_pages[0].text


def test_console_needs_the_admin_token_and_basic_authentication_cannot_write(coordinator):
    for login in (None, ("admin", "wrong"), ("x", coordinator.firms[0].token)):
        for path in SECTIONS:
            reply = coordinator.http.get(f"/console{path}", auth=login)
            assert (reply.status_code, reply.headers["www-authenticate"][:5]) == (401, "Basic")
    assert coordinator.http.post("/v1/admin/recover", auth=coordinator.login).status_code == 401


@pytest.mark.parametrize(
    ("path", "status"), [("/rounds/1", 404), ("/unknown", 404), ("/tables/<i>", 400), ("?cost_weight=nan", 400)]
)
def test_bad_url_gets_an_error_page(coordinator, path, status):
    reply = coordinator.http.get(f"/console{path}", auth=coordinator.login)
    assert (reply.status_code, 'role="alert"' in reply.text) == (status, True)


@contextlib.contextmanager
def open_page(coordinator, **settings):
    """Yield the overview. No page may run a script, log an error or load anything from elsewhere."""
    if shutil.which("chromium") is None:
        pytest.skip("needs chromium on PATH")
    urls, problems, user_name, token = [], [], "anyone", coordinator.admin.credentials.token
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(http_credentials={"username": user_name, "password": token}, **settings)
        page.on("request", lambda request: urls.append(request.url))
        page.on("console", lambda message: problems.append(message.text))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.goto(coordinator.url)
        yield page
        browser.close()
    assert [problem for problem in problems if "status of 503" not in problem] == []
    assert all(url.startswith(coordinator.url) for url in urls)


def test_operator_finds_a_refused_rounds_cause_in_a_browser(coordinator):
    with open_page(coordinator) as page:
        assert page.locator("svg circle.model").count() == 3
        page.locator(".notice a").click()
        assert "70 short of 60%" in page.locator(".notice").inner_text()
        assert MARKUP_NAME in page.locator("tr", has_text="enough alone").first.inner_text()
        page.get_by_role("link", name="Tables").click()
        page.locator("td a").first.click()
        page.get_by_label("cost_weight").fill(".5")
        page.get_by_role("button", name="Apply").click()
        page.get_by_role("heading", name="Estimated model mix at cost_weight 0.5").wait_for()
        assert "<b>new</b>" in page.locator("tr", has_text="added").inner_text()
        page.get_by_role("link", name="Nodes").click()
        assert MARKUP_NAME in page.locator("tr", has_text="lagging").inner_text()


@pytest.fixture
def tls_coordinator(tmp_path, database_url):
    authority, pem_path, directory = trustme.CA(), tmp_path / "server.pem", tmp_path / "coordinator"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_path)
    urls, certificate = [f"https://127.0.0.1:{find_free_port()}"], authority.cert_pem.bytes().decode()
    initialize_coordinator(directory, MODELS, urls, ca_certificate=certificate, database_url=database_url)
    with run_coordinator(directory, (f"--tls-certificate={pem_path}", f"--tls-key={pem_path}")) as coordinator:
        coordinator.driver = StoreDriver(directory)
        coordinator.driver.store.clock = get_time_ms
        with contextlib.closing(coordinator.driver.store):
            yield coordinator


@pytest.fixture
def phone(tls_coordinator):
    with open_page(tls_coordinator, viewport={"width": 390, "height": 844}, ignore_https_errors=True) as page:
        yield page


def read_page(page, coordinator, path):
    """Return the visible text, after checking that nothing is cut off at the side."""
    page.goto(f"{coordinator.url}/console{path}")
    overflows = page.locator("html, section").evaluate_all("list => list.map(box => box.scrollWidth - box.clientWidth)")
    assert max(overflows) == 0, path
    return page.locator("main").inner_text()


def test_first_round_of_400_firms_on_a_phone(tls_coordinator, phone):
    coordinator, driver = tls_coordinator, tls_coordinator.driver
    (credentials,) = coordinator.admin.add_firms({"Zimmer": 1}).values()
    with CoordinatorConnection(credentials) as connection:
        connection.send_request("POST", "/v1/tables/poll", create_poll(connection, "node-1"))
    wait_until(coordinator.admin.list_nodes)
    for path in ("", "/nodes"):
        assert "Waiting for a table" in read_page(phone, coordinator, path)

    uploaders = {f"uploader-{index}": 750 - (index == 0) for index in range(8)}
    driver.add_firms(**uploaders, **{f"firm-{index}": 1 for index in range(389)}, baker=3610, Álvarez=1)
    round_id = driver.open_round(3600)
    for name in uploaders:
        driver.upload(name, round_id)
    driver.run(members.revoke_member, api.MemberName("firm", "baker"))
    read_page(phone, coordinator, "/firms")
    assert phone.locator("td:first-child").all_inner_texts()[:3] == ["Álvarez", "baker", "firm-0"]
    phone.get_by_label("Name").fill("ALV")
    phone.get_by_role("button", name="Filter").click()
    phone.get_by_role("heading", name="Firms (1)").wait_for()
    assert phone.locator("td").all_inner_texts()[:3] == ["Álvarez", "active", "never"]
    text = read_page(phone, coordinator, f"/rounds/{round_id}?search=baker")
    assert ("revoked" in text, "enough alone" in text, "Time left" in text) == (True, False, True)
    driver.seal_round()
    phone.get_by_text("Refused:").wait_for()
    for path in ("", "/rounds", f"/rounds/{round_id}"):
        text = read_page(phone, coordinator, path)
        assert ("59.9%" in text, "60.0%" in text, "credited_weight" in text) == (True, False, False)
    assert "No table yet" in text


def test_long_history_on_a_phone(tls_coordinator, phone):
    coordinator, driver = tls_coordinator, tls_coordinator.driver
    driver.add_firms(x=100)
    for _ in range(60):
        driver.run(rounds.cancel_round, api.RoundSelector(driver.open_round(3600)))
    read_page(phone, coordinator, "/rounds")
    phone.get_by_role("link", name="Next page").click()
    phone.get_by_text("Page 2").wait_for()
    assert phone.locator("td .badge").count() == 10

    (firm,) = coordinator.admin.add_firms({"y": 800}).values()
    first_version = coordinator.run_round([firm]).table_version
    coordinator.admin.add_model("d")
    last_version = coordinator.admin.add_model("e").table_version
    read_page(phone, coordinator, f"/tables/{last_version}")
    phone.get_by_label("Compare with").select_option(str(first_version))
    phone.get_by_role("button", name="Apply").click()
    phone.get_by_role("heading", name=f"from version {first_version}").wait_for()
    assert phone.locator("tr", has_text="added").count() == 2
    refused = coordinator.run_round([])
    assert f"Table {last_version} stayed in force" in read_page(phone, coordinator, f"/rounds/{refused.round_id}")
    for path in SECTIONS:
        read_page(phone, coordinator, path)


def test_changed_and_provisional_models_are_shown(tls_coordinator, phone):
    driver = tls_coordinator.driver
    driver.add_firms(x=100)
    data = create_table_data()
    change = ModelChange(model="a", metric="quality", since_version=1, detected_version=2, size=-0.2, query_share=0.3)
    header = msgspec.structs.replace(data.header, model_changes=(change,), provisional_models=("b",))
    driver.run(builds.publish_round, driver.seal_full_round(), TableData(header, data.arrays), {})
    read_page(phone, tls_coordinator, "")
    changed, provisional = phone.locator(".notice").all_inner_texts()
    assert changed.startswith("a changed: its quality fell by 0.20 on 30.0% of the queries.")
    assert provisional.startswith("Few firms have tried b.")


@pytest.mark.replicated
@pytest.mark.parametrize("database_url", ["postgres"], indirect=True)
def test_page_reports_an_outage_of_the_store(tls_coordinator, phone, postgres_server, database_url):
    name = database_url.rpartition("/")[2]
    postgres_server.execute_statement(f"ALTER DATABASE {name} ALLOW_CONNECTIONS false")
    postgres_server.execute_statement(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname='{name}'")
    assert "PostgreSQL is unavailable" in read_page(phone, tls_coordinator, "/firms")
    postgres_server.execute_statement(f"ALTER DATABASE {name} ALLOW_CONNECTIONS true")
    wait_until(lambda: "Enrol firms" in read_page(phone, tls_coordinator, "/firms"))


def publish_table(driver, data=None):
    driver.run(builds.publish_round, driver.seal_full_round(), data or create_table_data(), {})
    return driver.run(tables.list_tables, api.Page(1))[0].version


def test_first_table_of_a_new_embedder_has_a_page(tls_coordinator, phone):
    driver = tls_coordinator.driver
    driver.add_firms(x=100)
    old_version, data = publish_table(driver), create_table_data()
    space = msgspec.structs.replace(data.header.embedding_space, name="other")
    version = publish_table(driver, TableData(msgspec.structs.replace(data.header, embedding_space=space), data.arrays))
    text = read_page(phone, tls_coordinator, f"/tables/{version}")
    assert f"Table {old_version} has another embedding space" in text
    phone.get_by_label("cost_weight").fill("2")
    phone.get_by_role("button", name="Apply").click()
    phone.get_by_role("heading", name="Estimated model mix at cost_weight 2").wait_for()


def test_table_is_not_compared_with_a_later_one(tls_coordinator, phone):
    tls_coordinator.driver.add_firms(x=100)
    version = publish_table(tls_coordinator.driver)
    later_version = tls_coordinator.admin.retire_model("a").table_version
    read_page(phone, tls_coordinator, f"/tables/{version}")
    phone.get_by_label("cost_weight").fill("2")
    phone.get_by_role("button", name="Apply").click()
    phone.get_by_role("heading", name="Estimated model mix at cost_weight 2").wait_for()
    assert phone.locator("tr", has_text="added").count() == 0
    url = f"{tls_coordinator.url}/console/tables/{version}?compare_with={later_version}"
    assert phone.request.get(url).status == 400


@pytest.mark.parametrize(
    ("name", "search"), [("O\u2019Brien", "O'Brien"), ("O'Brien", "o\u2019b"), ("Y\u0131ld\u0131z", "yildiz")]
)
def test_filter_finds_a_name_as_it_is_typed(name, search):
    assert filter_entries([name, "Baker"], str, search) == [name]


def test_overview_counts_refused_nodes(tls_coordinator, phone):
    admin = tls_coordinator.admin
    (credentials,) = admin.add_firms({"x": 100}).values()
    with CoordinatorConnection(credentials) as connection:
        connection.send_request("POST", "/v1/tables/poll", create_poll(connection, "node-1"))
    wait_until(admin.list_nodes)
    tls_coordinator.driver.run(members.revoke_member, api.MemberName("firm", "x"))
    assert "0 waiting, 0 silent, 1 refused" in read_page(phone, tls_coordinator, "")


def test_open_round_does_not_reload_while_a_filter_is_typed(tls_coordinator, phone):
    tls_coordinator.driver.add_firms(baker=100, carter=100)
    read_page(phone, tls_coordinator, f"/rounds/{tls_coordinator.driver.open_round(3600)}")
    reload_tag, field = phone.locator("meta[http-equiv=refresh]"), phone.get_by_label("Name")
    assert (reload_tag.count(), field.count()) == (1, 0)
    phone.get_by_role("link", name="Filter").click()
    field.fill("bak")
    assert reload_tag.count() == 0
    phone.get_by_role("button", name="Filter").click()
    phone.get_by_role("link", name="Filter: bak").wait_for()
    assert (reload_tag.count(), phone.get_by_text("baker").count(), phone.get_by_text("carter").count()) == (1, 1, 0)


def test_round_that_a_republish_ended_names_the_new_table(tls_coordinator, phone):
    driver = tls_coordinator.driver
    driver.add_firms(x=100)
    version, round_id = publish_table(driver), driver.open_round(3600)
    new_version = driver.run(tables.republish_table, api.TableSelector(version)).version
    text = read_page(phone, tls_coordinator, f"/rounds/{round_id}")
    assert (f"Table {new_version} was published instead" in text, "stayed in force" in text) == (True, False)


@pytest.mark.parametrize("section", SECTIONS[1:])
def test_page_past_the_end_shows_the_last_page(coordinator, section):
    first, last = (coordinator.http.get(f"/console{section}?page={page}", auth=coordinator.login) for page in (1, 9))
    assert last.text.count("<td") == first.text.count("<td") > 1


def test_held_and_refused_rounds_name_the_command_that_ends_the_incident(tls_coordinator, phone):
    coordinator, driver = tls_coordinator, tls_coordinator.driver
    driver.add_firms(x=100)
    version = publish_table(driver)
    driver.run(builds.hold_round, round_id := driver.seal_full_round(), "quality fell", {})
    arguments = "admin", "--credentials", coordinator.credentials_path, "round", "close"
    texts = [read_page(phone, coordinator, path) for path in ("", f"/rounds/{round_id}")]
    for text in (*texts, run_command(*arguments, expected_status=75).stdout):
        assert "fedrouter admin round reject --discard-periods" in text

    coordinator.admin.reject_round(discard_periods=True)
    assert f"omit discarded periods: the rows from table {version} until" in read_page(phone, coordinator, "")
    read_page(phone, coordinator, "/tables")
    assert phone.locator("tr", has_text="period discarded").get_by_role("link").first.inner_text() == str(version)

    driver.open_round(3600)
    for text in (run_command(*arguments, expected_status=1).stdout, read_page(phone, coordinator, "")):
        assert "firm set-weight" in text and "fedrouter admin round open" in text


def test_reused_uploads_replaced_tokens_and_prices_are_labeled(tls_coordinator, phone):
    coordinator, driver, admin = tls_coordinator, tls_coordinator.driver, tls_coordinator.admin
    driver.add_firms(x=800, y=100)
    first_round_id = driver.publish_round().round_id
    driver.upload("x", round_id := driver.open_round(3600))
    driver.seal_round()
    reused_uploads = driver.run(procedure("read")(retention.list_reusable_uploads), round_id)
    driver.run(builds.publish_round, round_id, create_table_data(), {}, None, reused_uploads)
    assert f"reuses its upload to round {first_round_id}" in read_page(phone, coordinator, f"/rounds/{round_id}")

    with CoordinatorConnection(admin.add_node("gateway")) as connection:
        connection.send_request("POST", "/v1/tables/poll", create_poll(connection, "node-1"))
    wait_until(admin.list_nodes)
    admin.replace_token(admin.create_credentials("node", "gateway"))
    assert "Replaced token, expires in 7 d" in read_page(phone, coordinator, "/nodes")
    assert "Nodes that still use a replaced token: 1." in read_page(phone, coordinator, "")

    versions = [admin.set_model_price("a", 0.5).table_version for _ in range(3)]
    assert "set-price a, to 0.5 times its first price" in read_page(phone, coordinator, f"/tables/{versions[-1]}")
    labels = phone.locator("option").all_inner_texts()
    assert len(set(labels)) == len(labels) and labels[0].endswith(str(versions[-2]))
