"""One real job for faults to be tried on. Its own committed output says when each instance ran."""

import itertools
import json
import zlib
from pathlib import Path

from drills.bench.gauges import require, wait_until
from drills.jobs import standard
from drills.real.answers import unbroken
from tidepool.client import Client
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView

STATE_BYTES = 64 << 20
STEP_SECONDS = 0.1
HOLE_SECONDS = 1.0
CHANGE_SECONDS = 60.0  # about 3% of the state changes in two seconds


class Patient:
    def __init__(self, client: Client, scratch: Path, save_every: float, size: int = STATE_BYTES) -> None:
        (scratch / standard.INPUT).touch()
        plan = {
            "tasks": [(86_400, size)],
            "input_checksum": zlib.crc32(b""),
            "step": STEP_SECONDS,
            "working_set": size,
            "change_time": CHANGE_SECONDS,
        }
        spec = JobSpec(
            ("python3", "-S", "standard.py", json.dumps(plan)),
            checkpoint="exit",
            checkpoint_every=save_every,
        )
        self._client = client
        self.id = client.submit(spec, inputs=[standard.__file__, scratch / standard.INPUT])

    def next_save(self, after_epoch: int = 0) -> JobView:
        """Waits for a save that had not been made when this was called, by an instance after that one."""

        def promoted() -> JobView | None:
            view = self._client.status(self.id)
            return view if view.epoch > after_epoch and view.state is JobState.RUNNING else None

        before = wait_until(f"{self.id} to run", promoted).saved_checkpoint

        def saved() -> JobView | None:
            view = self._client.status(self.id)
            return view if view.saved_checkpoint > before else None

        return wait_until(f"{self.id} to save", saved)

    def finish(self) -> list[dict[str, str]]:
        """Cancels the job, and returns the facts in its lines, which must be one unbroken history."""
        self._client.cancel(self.id)
        lines, _ = unbroken(b"".join(self._client.logs(self.id)).decode())
        steps = [int(line["step"]) for line in lines if line["kind"] == "step"]
        require(steps == list(range(1, len(steps) + 1)), f"{self.id} printed each step once, in order")
        return lines


def starts_in(lines: list[dict[str, str]]) -> list[dict[str, str]]:
    return [line for line in lines if line["kind"] == "start"]


def seconds_lost(lines: list[dict[str, str]]) -> float:
    """All the holes in the job's history, which are work that was lost or time that it stood still."""
    gaps = (float(later["time"]) - float(earlier["time"]) for earlier, later in itertools.pairwise(lines))
    return sum(gap - STEP_SECONDS for gap in gaps if gap > HOLE_SECONDS)
