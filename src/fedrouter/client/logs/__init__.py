"""Streaming import of evaluation logs: Parquet, CSV and JSON Lines, as other tools write them."""

from fedrouter.client.logs.config import LogConfig, load_log_config
from fedrouter.client.logs.source import FileLog, open_log

__all__ = ["FileLog", "LogConfig", "load_log_config", "open_log"]
