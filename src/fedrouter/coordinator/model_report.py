"""What the operator is told about the models of a table."""

from fedrouter.formats.admin_messages import ChangedModel
from fedrouter.formats.table import TableHeader


def list_changed_models(header: TableHeader) -> tuple[ChangedModel, ...]:
    return tuple(
        ChangedModel(entry.model, entry.metric, entry.size, entry.query_share, entry.detected_version == header.version)
        for entry in header.list_pool_changes()
    )
