"""A job file in the making, with the lines of its source that it does not carry over."""

import json
from pathlib import Path
from typing import Any

from tidepool.client.job_file import CheckedJobFile
from tidepool.config.reader import MAX_FILE_BYTES, parse_toml
from tidepool.model.errors import Code, TidepoolError

NO_EQUIVALENT = "Tidepool has nothing like it."
NO_GPU = "A job cannot see a GPU."
NO_NETWORK = "A job has no network. Download it first, and send it with the job."
WHERE_MAIL_GOES = "Messages go to the address that the pool has for you."
ANY_END = "A message comes at the end, whether or not the job has failed."
USE_LOGS = "`tidepool logs` and `history` show these instead."


class Conversion:
    def __init__(self, path: Path, text: str) -> None:
        self.path, self.lines = path, text.split("\n")
        self.settings: dict[str, Any] = {}
        self._remarks: dict[int, dict[str, None]] = {}

    def remark(self, line: int, why: str) -> None:
        self._remarks.setdefault(line, {})[why] = None

    def refusal(self, line: int, why: str) -> TidepoolError:
        return TidepoolError(Code.INVALID, f"{self.path}, {self._about(line, why)}")

    def remarks(self) -> list[str]:
        return [self._about(line, " ".join(whys)) for line, whys in sorted(self._remarks.items())]

    def as_toml(self) -> str:
        remarks = [f"#   {remark}\n" for remark in self.remarks()]
        settings = {"command": None} | self.settings
        lines = [f"{key} = {_toml(value)}\n" for key, value in settings.items() if value]
        text = "".join(["# Not carried over:\n" * bool(remarks), *remarks, *lines])
        if len(text.encode()) > MAX_FILE_BYTES:
            advice = "Convert it with a few, and then give `each` a CSV file of them all."
            raise TidepoolError(Code.TOO_LARGE, f"{self.path} has too many items for a job file. {advice}")
        parse_toml(text, CheckedJobFile, f"The job file for {self.path}")
        return text

    def _about(self, line: int, why: str) -> str:
        return f"line {line}: {self.lines[line - 1].strip()[:100]!r}. {why}"


def _toml(value: Any) -> str:
    """A line for each setting, and for each row of a sweep."""
    if isinstance(value, dict):
        keys = (key if key.isascii() and key.isidentifier() else _toml(key) for key in value)
        return "{ " + ", ".join(map("{} = {}".format, keys, map(_toml, value.values()))) + " }"
    if isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + "".join(f"    {_toml(row)},\n" for row in value) + "]"
    return json.dumps(value, ensure_ascii=False)
