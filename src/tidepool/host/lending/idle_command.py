"""The owner's `idle_command`: something that Linux cannot see says that the machine is in use."""

import logging
import os
import signal
import subprocess
import threading
import time
from contextlib import suppress

log = logging.getLogger(__name__)

ANSWER_SECONDS = 5.0
REST_SECONDS = 2.0
PATIENCE_SECONDS = 0.1
_IN_USE_BY_CODE = {0: False, 1: True}


class IdleCommand:
    def __init__(self, command: str) -> None:
        self._command = command
        self._stuck: subprocess.Popen[bytes] | None = None
        self._trouble = ""
        self._answer: bool | None = None
        self._due_at = 0.0
        self._asking: threading.Thread | None = None

    def latest(self) -> bool | None:
        """It waits only for the first answer, so that a slow command hides no login."""
        is_first = not self._asking
        if not (self._asking and self._asking.is_alive()):
            self._asking = threading.Thread(target=self.says_in_use, name="idle-command", daemon=True)
            self._asking.start()
            self._asking.join(None if is_first else PATIENCE_SECONDS)
        return self._answer

    def says_in_use(self) -> bool | None:
        """None if it broke or hung. It blocks."""
        if time.monotonic() >= self._due_at:
            self._answer = self._ask()
            self._due_at = time.monotonic() + REST_SECONDS
        return self._answer

    def _ask(self) -> bool | None:
        code = self._run()
        trouble = "" if code in _IN_USE_BY_CODE else code if isinstance(code, str) else f"exited with {code}"
        if trouble and trouble != self._trouble:
            log.warning("The idle_command %s. It must exit with 0 for idle, or 1 for in use.", trouble)
        self._trouble = trouble
        return _IN_USE_BY_CODE.get(code) if isinstance(code, int) else None

    def _run(self) -> int | str:
        """Its exit code, or why there is none."""
        late = f"did not end within {ANSWER_SECONDS:g} s"
        if self._stuck and self._stuck.poll() is None:  # on a dead mount, say, where more would pile up
            return late
        null = subprocess.DEVNULL
        try:
            process = subprocess.Popen(
                self._command, shell=True, stdin=null, stdout=null, stderr=null, cwd="/", process_group=0
            )
        except (OSError, ValueError) as error:
            return f"could not start: {error}"
        try:
            return process.wait(ANSWER_SECONDS)
        except subprocess.TimeoutExpired:
            self._stuck = process
            with suppress(OSError):
                os.killpg(process.pid, signal.SIGKILL)
            return late
