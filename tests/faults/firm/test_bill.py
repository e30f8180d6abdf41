"""Two gateways on one store, compared with the provider's own bill.

Seeded requests use all three APIs, files, wrong stated sizes and cancellations, beside a judge, a clock step and the
turn of a month. Each request has a matter of its own, so the report has a row for each.
"""

import collections
import contextlib
import json
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import httpx
import pytest

from tests.faults.firm.billing_provider import (
    FILE_PARTS,
    JUDGE_MODEL,
    JUDGE_SCORE,
    TOKENS_PER_FILE,
    BillingProvider,
    format_directive,
)
from tests.faults.firm.faults import wait_for_coordinator_time
from tests.faults.processes import create_trigger_environment, step_clocks
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import format_toml, run_gateway, run_services
from tests.support.mock_upstream import run_mock_upstream

PRICES = (1, 4), (2, 12), (5, 15), (10, 50)
MAX_OUTPUT_TOKENS, CONTEXT_TOKENS = 1000, 50_000
KEY_BUDGET, TEAM_BUDGET, TOKENS_PER_MINUTE = 1.0, 1.5, 60_000
IDLE_SECONDS = 3
GATEWAY_NAMES, CLIENTS = ("first", "second"), ("Acme", "Beta")
KEY_OPTIONS = {
    "free": [],
    "unspent": ["--monthly-budget=10000"],
    "limited": [f"--monthly-budget={KEY_BUDGET}"],
    "tax-1": ["--team=tax"],
    "tax-2": ["--team=tax"],
    "slow": [f"--tokens-per-minute={TOKENS_PER_MINUTE}"],
}
BUDGETS = {("limited",): KEY_BUDGET, ("tax-1", "tax-2"): TEAM_BUDGET}


@dataclass
class Request:
    """`grades` are those that people have given its answer."""

    request_id: str
    user: str
    gateway_index: int
    model: str
    path: str = "chat/completions"
    client: str = CLIENTS[0]
    text_size: int = 3000
    output_tokens: int = MAX_OUTPUT_TOKENS
    has_file: bool = True
    is_stream: bool = False
    is_cancelled: bool = False
    stated_tokens: int | None = None
    grades: tuple[float, ...] = ()
    status: int = 0

    def create_body(self):
        text = format_directive(self.request_id, self.output_tokens) + " lease" * (self.text_size // 6)
        is_responses = self.path == "responses"
        parts = [{"type": "input_text" if is_responses else "text", "text": text}]
        parts += [FILE_PARTS[self.path]] * self.has_file
        return {
            "model": self.model,
            "input" if is_responses else "messages": [{"role": "user", "content": parts}],
            "max_output_tokens" if is_responses else "max_tokens": MAX_OUTPUT_TOKENS,
            "stream": self.is_stream,
            "fedrouter": {"client": self.client, "matter": self.request_id, "input_tokens": self.stated_tokens},
        }


def draw_request(rng, request_id, user, models):
    is_stream = rng.random() < 0.6
    return Request(
        request_id, user, rng.randrange(2), rng.choice(["auto", *models[2:]]), rng.choice(list(FILE_PARTS)),
        rng.choice(CLIENTS), rng.randint(100, 3000), rng.randint(1, MAX_OUTPUT_TOKENS), rng.random() < 0.6, is_stream,
        is_stream and rng.random() < 0.4, rng.choice([None, None, None, 0, 30_000, -(10**6), 2**31 - 1]),
    )  # fmt: skip


class Firm:
    def __init__(self, services, provider, store_url, directory):
        self.services, self.provider, self.store_url, self.directory = services, provider, store_url, directory
        self.rng, self.request_count = random.Random(0), 0
        self.keys = {
            user: self.run_command("key", "add", f"--user={user}", *options)["key"]
            for user, options in KEY_OPTIONS.items()
        }

    def run_command(self, *arguments):
        return json.loads(run_command("gateway", *arguments, "--store-url", self.store_url, "--json").stdout)

    @contextlib.contextmanager
    def run_gateways(self):
        upstreams = {
            model: {"base_url": self.provider.url, "provider": f"host-of-{model}", "context_tokens": CONTEXT_TOKENS}
            | {"input_price": prices[0], "output_price": prices[1]}
            for model, prices in self.provider.prices.items()
        }
        settings = {"store_url": self.store_url, "embedder": self.services.embedder, "upstreams": upstreams}
        settings["judge"] = {"model": JUDGE_MODEL, "has_exclusions": False, "sample_rate": 1}
        config_text = format_toml(settings | {"teams": {"tax": {"monthly_budget": TEAM_BUDGET}}})
        with contextlib.ExitStack() as stack:
            self.gateways = [
                stack.enter_context(
                    run_gateway(
                        self.directory / name, self.services.federation, config_text,
                        environment={"FEDROUTER_TEST_PROCESS_NAME": name},
                    )
                )
                for name in GATEWAY_NAMES
            ]  # fmt: skip
            yield
            # A stop would cut short the judge's calls and those whose caller has left, which then count at estimates.
            wait_until(lambda: time.monotonic() > self.provider.last_call_time + IDLE_SECONDS)

    def send_request(self, request):
        url = f"{self.gateways[request.gateway_index].url}/v1/{request.path}"
        body, headers = request.create_body(), {"authorization": f"Bearer {self.keys[request.user]}"}
        with httpx.stream("POST", url, json=body, headers=headers, timeout=120, trust_env=False) as response:
            request.status = response.status_code
            if request.is_cancelled:
                return
            response.read()
        if response.is_success and not request.is_stream:
            request.grades = 0.25, 1.0
            for quality in request.grades * 2:
                self.send_grade(1 - request.gateway_index, response.json()["fedrouter"]["decision_id"], quality)

    def send_grade(self, gateway_index, decision_id, quality):
        grade = {"decision_id": decision_id, "grader": f"person-{quality}", "quality": quality}
        wait_until(lambda: self.gateways[gateway_index].http.post("/v1/feedback", json=grade).is_success)

    def send_requests(self, requests):
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self.send_request, requests))
        return requests

    def create_id(self):
        self.request_count += 1
        return f"r{self.request_count}"

    def send_dearest_requests(self):
        """Only a budget's dearest call may exceed it, so that comes first."""
        return self.send_requests([Request(self.create_id(), user, 0, self.services.models[-1]) for user in self.keys])

    def send_random_requests(self, count_per_user):
        users = [*self.keys] * count_per_user
        return self.send_requests(
            [draw_request(self.rng, self.create_id(), user, self.services.models) for user in users]
        )


def check_month(firm, month, requests):
    """Yield each difference between the report of `month` and the bill of `requests`."""
    report, charges = firm.run_command("report", f"--month={month}"), {}
    rows = {row["matter"]: row for row in report["matters"]}
    counted_costs = collections.Counter()
    yield from (f"the report has the gap {gap}" for gap in report["gaps"])
    yield from (f"{month} has matter={name}" for name in rows.keys() - {request.request_id for request in requests})
    for request in requests:
        charges[request.request_id] = own_charges = firm.provider.list_charges(request.request_id)
        row = rows.get(request.request_id, collections.defaultdict(int))
        bill = min_cost = max_cost = sum(charge.cost for charge in own_charges)
        answers = [charge for charge in own_charges if charge.model != JUDGE_MODEL]
        if len(answers) > 1:  # A hedge has cut a call short, on an overloaded machine.
            min_cost, max_cost = 0, math.inf
        elif request.is_cancelled or not all(charge.is_complete for charge in own_charges):
            # The provider's count of a text can be missing. That of a file can only be without any limit, where the
            # gateway closes the upstream at once, and the report must then show an estimate.
            min_cost = sum(charge.input_cost for charge in own_charges) * (1 if request.has_file else 0.5)
            if request.user == "free" and request.has_file and row["estimated_count"]:
                file_costs = (TOKENS_PER_FILE * firm.provider.prices[charge.model][0] / 1e6 for charge in answers)
                min_cost = 0.5 * (min_cost - sum(file_costs))
        if not min_cost - 1e-9 <= row["cost"] <= max_cost + 1e-9:
            yield f"the report has {row['cost']:.4f} USD of a bill of {bill:.4f} for {request}"
        counted_costs[request.user] += min(max(row["cost"], min_cost), bill)
        judged_count = row["grade_count"] - len(request.grades)
        expected_sum = sum(request.grades) + JUDGE_SCORE * judged_count
        if not 0 <= judged_count <= len(own_charges) - len(answers) or row["quality_sum"] != expected_sum:
            yield f"the report has {row['grade_count']} grades with the sum {row['quality_sum']} for {request}"
        is_invalid = request.stated_tokens in (-(10**6), 2**31 - 1)
        statuses = {400} if is_invalid else {200}
        statuses |= {429} if request.user == "slow" else {402} if request.user not in ("free", "unspent") else set()
        if request.status not in statuses or (request.status != 200 and own_charges):
            yield f"the provider has {len(own_charges)} calls for {request}"
    dearest_cost = max(charge.cost for charge in firm.provider.charges)
    for users, budget in BUDGETS.items():
        cost = sum(counted_costs[user] for user in users)
        if not budget - dearest_cost <= cost <= 1.01 * budget:
            yield f"the provider bills {cost:.3f} USD in {month} for users={users} with budget={budget}"


def check_recipients(firm, requests):
    for client in CLIENTS:
        charges = [firm.provider.list_charges(request.request_id) for request in requests if request.client == client]
        expected = collections.Counter(f"host-of-{charge.model}" for group in charges for charge in group)
        recipients = firm.run_command("report", f"--client={client}")["recipients"]
        counts = {row["provider"]: sum(row["call_counts"].values()) for row in recipients if row["models"]}
        if {name: count for name, count in counts.items() if name.startswith("host-of-")} != expected:
            yield f"client={client} has the recipients {counts}, expected {dict(expected)}"


def check_token_limit(firm, requests, seconds):
    """Each worker may have a call in progress that the other has not heard of, and one of an earlier size."""
    charges = [firm.provider.list_charges(request.request_id)[:1] for request in requests if request.user == "slow"]
    counts = [charge.input_tokens + charge.output_tokens for group in charges for charge in group]
    if sum(counts) > TOKENS_PER_MINUTE * (1 + seconds / 60) + 2 * len(GATEWAY_NAMES) * max(counts):
        yield f"the provider counts {sum(counts)} tokens in {seconds:.0f} s for tokens_per_minute={TOKENS_PER_MINUTE}"


def wait_for_gateways(firm, min_time):
    for gateway in firm.gateways:
        wait_for_coordinator_time(gateway.data_directory, min_time)


@pytest.mark.replicated
def test_report_and_limits_agree_with_the_providers_bill(postgres_database_url, tmp_path, monkeypatch):
    monkeypatch.setenv("FEDROUTER_TEST_CLOCKS_ONLY", "1")
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    now = datetime.now(UTC)
    later = (now.replace(day=1) + timedelta(days=32)).replace(day=2)
    with run_services(tmp_path) as services, contextlib.ExitStack() as stack:
        prices = dict(zip(services.models, PRICES, strict=True)) | {JUDGE_MODEL: (3, 9)}
        provider = stack.enter_context(run_mock_upstream(upstream=BillingProvider(prices)))
        firm = Firm(services, provider, postgres_database_url, tmp_path)
        with firm.run_gateways():
            wait_for_gateways(firm, 0)
            start_time = time.monotonic()
            requests = firm.send_dearest_requests() + firm.send_random_requests(30)
            for days in -40, 40:
                with step_clocks(GATEWAY_NAMES[:1], days * 86_400):
                    requests += firm.send_random_requests(6)
            differences = list(check_token_limit(firm, requests, time.monotonic() - start_time))
        # The month turns for all but the store, whose clock the others then outvote.
        stack.enter_context(step_clocks([*GATEWAY_NAMES, "coordinator-0"], int((later - now).total_seconds())))
        with firm.run_gateways():
            wait_for_gateways(firm, later.timestamp() - 86_400)
        with firm.run_gateways():
            later_requests = firm.send_dearest_requests() + firm.send_random_requests(30)
        differences += check_month(firm, f"{now:%Y-%m}", requests)
        differences += check_month(firm, f"{later:%Y-%m}", later_requests)
        differences += check_recipients(firm, requests + later_requests)
    assert not differences, "\n".join(differences)
    assert sum(charge.model == JUDGE_MODEL for charge in provider.charges) >= 5
