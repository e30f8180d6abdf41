"""Joins each round unattended."""

import logging
import math
import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedrouter.client.upload.session import fetch_status
from fedrouter.client.uploader import UploadResult
from fedrouter.errors import AuthenticationError, FedRouterError, InvalidInputError, LedgerError, RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.messages import MAX_WAIT_SECONDS, FederationStatus, Progress, ProgressPoll
from fedrouter.http.transport import DEFAULT_TIMEOUT_SECONDS, CoordinatorConnection, decode_reply

logger = logging.getLogger(__name__)

# After an error that a retry alone does not cure, such as an invalid log, the delay doubles up to this.
_MAX_ERROR_DELAY_SECONDS = 900.0
_BLEND_RETRY_SECONDS = 120.0
_STOP_CHECK_SECONDS = 0.1
# Between the polls during an outage, and the first delay of a postponed upload, which doubles up to `poll_seconds`.
_OUTAGE_RETRY_SECONDS = 1.0
# A coordinator reports a replaced token as revoked until its next read of the store.
_REFUSAL_CONFIRMATION_SECONDS = 5.0


def join_rounds(
    credentials_path: Path,
    upload: Callable[[CoordinatorConnection], UploadResult],
    stop_event: threading.Event,
    poll_seconds: float,
    max_round_count: int | None = None,
    refresh_blend: Callable[[CoordinatorConnection], str | None] | None = None,
    prepare_blend: Callable[[CoordinatorConnection], str | None] | None = None,
    warm_up: Callable[[CoordinatorConnection, FederationStatus], None] | None = None,
) -> list[int]:
    """Call `upload` once in each round until `stop_event` is set, and return the IDs of the rounds joined.

    `refresh_blend` is called once for each new table, and `prepare_blend` after an upload, while the round goes on.
    `warm_up` is called once if no round is open before the first upload.
    A replaced token in `credentials_path` needs no restart.

    Outages and bad logs are logged and retried. A revoked credential or an unusable ledger needs a person and raises.
    """
    round_ids: list[int] = []
    known = progress = Progress()
    failed_round_id, error_delay_seconds, retry_time = 0, poll_seconds, 0.0
    blend_version, blend_retry_time, refusal_deadline = None, math.inf, math.inf
    postponement_seconds = 0.0
    with CoordinatorConnection(
        load_credentials(credentials_path), retry_seconds=0, stop_event=stop_event
    ) as connection:
        while not stop_event.is_set():
            with suppress(InvalidInputError):  # The file may be incomplete while it is replaced.
                connection.credentials = load_credentials(credentials_path)
            round_id = 0
            try:
                # An upload and a blend each fetch the status, so a change that the poll has reported needs no other.
                if progress != known and known.round_id:
                    round_id = progress.round_id if progress.round_id != known.round_id else 0
                    # The status may have shown a new round first. Only a restore returns to an earlier one.
                    has_receipt, table_version = progress.round_id > known.round_id, progress.table_version or None
                else:
                    status = fetch_status(connection)
                    round_id, table_version = (
                        status.open_round.round_id if status.open_round else 0,
                        status.table_version,
                    )
                    # A store that was put back to an earlier state no longer has the receipt.
                    has_receipt = status.latest_receipt is not None and status.latest_receipt.round_id == round_id
                    if warm_up and not (round_id or round_ids):
                        step, warm_up = warm_up, None
                        _try_warm_up(step, connection, status)
                is_delayed = round_id == failed_round_id and time.monotonic() < retry_time
                is_upload_due = bool(round_id) and not (has_receipt and round_id in round_ids[-1:]) and not is_delayed
                if is_upload_due:
                    result = upload(connection)
                    if result.round_id not in round_ids[-1:]:
                        round_ids.append(result.round_id)
                    error_delay_seconds = poll_seconds
                    fields = {"round_id": result.round_id, "credited_weight": result.receipt.credited_weight}
                    logger.info("upload_acknowledged", extra=fields)
                    if result.statistics and (counts := result.statistics.withheld_evaluation_counts):
                        logger.warning("evaluations_withheld", extra={"round_id": result.round_id, **counts})
                    if result.statistics and result.statistics.pending_holds:
                        logger.warning("holds_pending", extra={"reason": result.statistics.pending_holds})
                if refresh_blend and (table_version != blend_version or time.monotonic() > blend_retry_time):
                    blend_version, blend_retry_time = table_version, _try_refresh(refresh_blend, connection)
                elif prepare_blend and is_upload_due and table_version:
                    blend_retry_time = _try_refresh(prepare_blend, connection, "blend_prepared")
                refusal_deadline, postponement_seconds = math.inf, 0.0
            except AuthenticationError as error:
                if error.code == "token_replaced":
                    refusal_deadline = math.inf
                elif time.monotonic() > refusal_deadline:
                    raise
                else:
                    refusal_deadline = min(refusal_deadline, time.monotonic() + _REFUSAL_CONFIRMATION_SECONDS)
                logger.warning("upload_postponed", extra={"code": error.code, "reason": str(error)})
            except LedgerError:
                raise
            except RetryLaterError as error:
                postponement_seconds = min(max(2 * postponement_seconds, _OUTAGE_RETRY_SECONDS), poll_seconds)
                logger.warning("upload_postponed", extra={"code": error.code, "reason": str(error)})
            except (FedRouterError, OSError) as error:
                if not round_id:
                    raise
                error_delay_seconds = min(2 * error_delay_seconds, _MAX_ERROR_DELAY_SECONDS)
                failed_round_id, retry_time = round_id, time.monotonic() + error_delay_seconds
                logger.error("upload_failed", extra={"round_id": round_id, "reason": str(error)})
            if len(round_ids) == max_round_count:
                break
            # The jitter keeps firms that started together from polling together.
            wait_seconds = (postponement_seconds or poll_seconds) * random.uniform(0.5, 1)
            known, progress = progress, _wait_for_progress(connection, progress, wait_seconds, stop_event)
    return round_ids


def _wait_for_progress(
    connection: CoordinatorConnection, known: Progress, wait_seconds: float, stop_event: threading.Event
) -> Progress:
    """Return once the progress differs from `known`, an outage ends, `stop_event` is set, or after `wait_seconds`."""
    deadline, replies = time.monotonic() + wait_seconds, [known]

    def poll_progress() -> None:
        poll = ProgressPoll(known, min(wait_seconds, MAX_WAIT_SECONDS))
        while True:
            try:
                timeout_seconds = poll.wait_seconds + DEFAULT_TIMEOUT_SECONDS
                response = connection.send_request("POST", "/v1/progress", poll, timeout_seconds=timeout_seconds)
                replies.append(decode_reply(response, Progress))
                return
            except FedRouterError as error:  # The next request for the status reports it.
                delay_seconds = _OUTAGE_RETRY_SECONDS * random.uniform(0.5, 1)
                delay_seconds = delay_seconds if isinstance(error, RetryLaterError) else math.inf
            if stop_event.wait(min(delay_seconds, deadline - time.monotonic())) or time.monotonic() >= deadline:
                return
            poll = ProgressPoll(known, 0)

    (thread := threading.Thread(target=poll_progress, daemon=True)).start()
    while thread.is_alive() and not stop_event.is_set():
        thread.join(_STOP_CHECK_SECONDS)
    return replies[-1]


def _try_warm_up(
    warm_up: Callable[[CoordinatorConnection, FederationStatus], None],
    connection: CoordinatorConnection,
    status: FederationStatus,
) -> None:
    """The upload repeats whatever has failed, and reports the error."""
    try:
        warm_up(connection, status)
    except (FedRouterError, OSError) as error:
        logger.info("warm_up_skipped", extra={"reason": str(error)})


def _try_refresh(
    refresh_blend: Callable[[CoordinatorConnection], str | None],
    connection: CoordinatorConnection,
    event: str = "blend_refreshed",
) -> float:
    """Return the time at which to try again. A failure must not delay an upload, and nodes keep their last blend."""
    try:
        logger.info(event, extra={"blend_digest": refresh_blend(connection)})
    except LedgerError:
        raise
    except (FedRouterError, OSError) as error:
        logger.error("blend_failed", extra={"reason": str(error)})
        return time.monotonic() + _BLEND_RETRY_SECONDS
    return math.inf
