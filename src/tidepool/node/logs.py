"""A node's log, on stderr: lines for people, or one JSON object a line for a collector."""

import json
import logging
import os
from datetime import UTC, datetime

from tidepool.model.errors import Code, TidepoolError
from tidepool.net.identity import Identity

VARIABLE = "TIDEPOOL_LOG_FORMAT"


class JsonFormatter(logging.Formatter):
    def __init__(self, node: Identity) -> None:
        super().__init__()
        self._node = {"role": node.role, "node": node.name, "campus": node.campus, "lab": node.lab or None}

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._node,
            "logger": record.name,
            "event": str(record.msg),
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return json.dumps(entry)


def start_logging(node: Identity) -> None:
    formats = {
        "text": logging.Formatter("%(asctime)s %(levelname)s %(name)s: %(message)s"),
        "json": JsonFormatter(node),
    }
    chosen = os.environ.get(VARIABLE) or "text"
    if chosen not in formats:
        raise TidepoolError(Code.INVALID, f"{VARIABLE} is {chosen[:40]!r}. Set it to text or json.")
    handler = logging.StreamHandler()
    handler.setFormatter(formats[chosen])
    logging.basicConfig(level=logging.INFO, handlers=[handler])
