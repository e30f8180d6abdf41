"""The exception hierarchy. No message contains a query or an embedding."""

from collections.abc import Iterator
from contextlib import contextmanager
from types import UnionType


class FedRouterError(Exception):
    """Base class of every error that fedrouter raises on purpose.

    `code` is the stable identifier in JSON error objects, `http_status` the status of an HTTP reply that
    carries the error, and `exit_status` the status of a command that fails with it.
    """

    code = "error"
    http_status = 500
    exit_status = 1

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        if code is not None:
            self.code = code


class InvalidInputError(FedRouterError):
    """An argument, a file or a request is malformed or out of range."""

    code = "invalid_input"
    http_status = 400


class InvalidLogError(InvalidInputError):
    """An evaluation log cannot be read or has too few usable rows."""

    code = "invalid_log"


class InvalidSummaryError(InvalidInputError):
    """A summary is malformed or violates a privacy floor."""

    code = "invalid_summary"


class InvalidTableError(InvalidInputError):
    """A routing table is malformed."""

    code = "invalid_table"


class InvalidAuditLogError(InvalidInputError):
    """A segment or a record of the audit log is damaged, or has an unknown format version."""

    code = "invalid_audit_log"


class SignatureError(InvalidInputError):
    """A signature does not match the federation's public key."""

    code = "invalid_signature"


class EmbeddingSpaceError(InvalidInputError):
    """Embeddings come from another embedding space than the federation's."""

    code = "embedding_space_mismatch"


class NoEligibleModelError(InvalidInputError):
    """No model satisfies `allowed_models`, `min_quality` and `max_cost`."""

    code = "no_allowed_model"
    http_status = 422


class InputTooLargeError(InvalidInputError):
    """An input exceeds a documented size limit."""

    code = "too_large"
    http_status = 413


class AuthenticationError(FedRouterError):
    """A token is missing, unknown or revoked."""

    code = "unauthorized"
    http_status = 401


class AuthorizationError(FedRouterError):
    """A valid token does not permit the operation."""

    code = "forbidden"
    http_status = 403


class NotFoundError(FedRouterError):
    """A firm, model, round, table or decision does not exist."""

    code = "not_found"
    http_status = 404


class ConflictError(FedRouterError):
    """An operation contradicts stored state, and repeating it cannot succeed."""

    code = "conflict"
    http_status = 409


class LedgerError(FedRouterError):
    """The release ledger is missing, outdated or damaged, so nothing may be released."""

    code = "ledger_error"
    http_status = 409


class RetryLaterError(FedRouterError):
    """A service is unavailable or the outcome is unknown. The same call may succeed later."""

    code = "unavailable"
    http_status = 503
    exit_status = 75


_ERROR_CLASSES_BY_STATUS: dict[int, type[FedRouterError]] = {
    401: AuthenticationError,
    403: AuthorizationError,
    404: NotFoundError,
    408: RetryLaterError,
    409: ConflictError,
    413: InputTooLargeError,
    422: NoEligibleModelError,
    429: RetryLaterError,
}


def check_type(name: str, value: object, expected_type: type | UnionType) -> None:
    """Raise InvalidInputError unless `value`, the argument `name`, is an instance of `expected_type`."""
    if not isinstance(value, expected_type):
        expected_name = getattr(expected_type, "__name__", expected_type)
        raise InvalidInputError(f"{name} has type={type(value).__name__}, expected {expected_name}")


@contextmanager
def convert_os_errors() -> Iterator[None]:
    """Raise an OSError as a FedRouterError with the code `os_error`. It also works as a decorator."""
    try:
        yield
    except OSError as error:
        raise FedRouterError(str(error), "os_error") from error


def create_remote_error(http_status: int, code: str, message: str) -> FedRouterError:
    """Return the exception for an HTTP error reply."""
    default_class = RetryLaterError if http_status >= 500 else InvalidInputError
    return _ERROR_CLASSES_BY_STATUS.get(http_status, default_class)(message, code)
