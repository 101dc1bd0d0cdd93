"""Starts nodes whose agents write down each step of each job, so that a run can show where its time went.

The agents of a machine append to one file. A step costs them some microseconds, and changes no decision.
They also share its network card, so a reclaimed one is kept from taking the others' bytes for its owner's.
"""

import os
import sys
import time
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from unittest.mock import patch

import msgspec
from msgspec import Struct

from tidepool.host.core import HostCore, effects, events
from tidepool.host.instance.worker import Worker
from tidepool.host.lending import vacating
from tidepool.local import launcher
from tidepool.model.host_messages import News, Transfer

FILE = "steps.jsonl"
SUFFIX = ".steps"  # of a machine's copy among the notes
HALTS = "halts"  # the detail of a capture after which the job stands still


class What(StrEnum):
    ASKED = "asked"  # for a candidate
    PREPARED = "prepared"
    GRANTED = "granted"
    RUNS = "runs"
    HALTED = "halted"
    CAPTURING = "capturing"
    CAPTURED = "captured"
    RECEIVING = "receiving"
    RECEIVED = "received"
    STORED = "stored"  # a whole copy, verified and synced. The detail is its epoch.
    BROKE = "broke"  # a transfer, at either end
    SAVED = "saved"  # as its runner heard
    STOPPED = "stopped"
    UPLOADED = "uploaded"  # its end
    REMOVED = "removed"
    WELCOMED = "welcomed"  # the host, by a controller
    LEFT = "left"  # the agent


class Step(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    at: float
    host: str
    what: What
    job: str = ""
    number: int = 0  # of the checkpoint
    size: int = 0
    detail: str = ""


def read_steps(notes: Path) -> list[Step]:
    """Of every machine, in order."""
    decoder = msgspec.json.Decoder(Step)
    found = (step for file in notes.glob(f"*{SUFFIX}") for step in decoder.decode_lines(file.read_bytes()))
    return sorted(found, key=lambda step: step.at)


class _Diary:
    """Each forked agent has its own."""

    def __init__(self, file: int) -> None:
        self.host = ""
        self._file = file
        self._saved: dict[str, int] = {}  # by job that runs here
        self._arriving: dict[tuple[str, str], Transfer] = {}

    def write(self, what: What, job: str = "", number: int = 0, size: int = 0, detail: str = "") -> None:
        step = Step(round(time.time(), 3), self.host, what, job, number, size, detail)
        os.write(self._file, msgspec.json.encode(step) + b"\n")

    def note(self, each: events.Event | effects.Effect) -> None:
        if (
            isinstance(each, events.TransferEnded | events.Persisted)
            and each.copy
            and not each.copy.in_memory
        ):
            self.write(
                What.STORED, each.job, each.copy.checkpoint.number, detail=str(each.copy.checkpoint.epoch)
            )
        match each:
            case effects.MakeCandidate(order=order):
                origin = order.draft or order.record.saved
                self._saved[each.job] = order.record.saved.checkpoint.number if order.record.saved else 0
                self.write(What.ASKED, each.job, origin.checkpoint.number if origin else 0)
            case effects.Capture():
                self.write(What.CAPTURING, each.job, each.number, detail=HALTS * each.stays_stopped)
            case events.Captured(proposal=made):
                self.write(What.CAPTURED, each.job, made.checkpoint.number, made.delta_size)
            case effects.ReceiveCopy(order=order):
                self._arriving[order.job, order.id] = order
                detail = " ".join(_route(order))
                self.write(What.RECEIVING, order.job, order.checkpoint.number, order.size, detail)
            case events.TransferEnded():
                if (came := self._arriving.pop((each.job, each.id), None)) and not each.fault:
                    self.write(What.RECEIVED, each.job, came.checkpoint.number, detail=came.source.name)
                elif each.fault:
                    self.write(What.BROKE, each.job, came.checkpoint.number if came else 0, detail=each.fault)
            case News(record=record) if record and record.saved and each.job in self._saved:
                if (number := record.saved.checkpoint.number) > self._saved[each.job]:
                    self._saved[each.job] = number
                    self.write(What.SAVED, each.job, number)
            case events.Stopped():
                self.write(What.STOPPED, each.job, detail=each.outcome.cause)
            case events.InstanceEvent() | effects.InstanceEffect() if type(each) in _OF_JOBS:
                self.write(_OF_JOBS[type(each)], each.job)
            case events.Welcomed():
                self.write(What.WELCOMED)
            case events.Shutdown():
                self.write(What.LEFT)


_OF_JOBS: dict[type, What] = {
    events.Prepared: What.PREPARED,
    effects.Start: What.GRANTED,
    effects.Halt: What.HALTED,
    events.EndUploaded: What.UPLOADED,
    effects.Remove: What.REMOVED,
}


def _route(order: Transfer) -> Iterator[str]:
    yield order.source.name
    yield str(order.rate)
    if order.rendezvous and order.rendezvous.relay:
        yield "relayed"
    if order.in_memory:
        yield "draft"


def _launch() -> None:
    diary = _Diary(os.open(Path(sys.argv[1]).with_name(FILE), os.O_WRONLY | os.O_CREAT | os.O_APPEND))
    handle, time_start, fork_node = HostCore.handle, Worker._time_start, launcher._fork_node

    def handle_and_note(core: HostCore, event: events.Event, now: float) -> list[effects.Effect]:
        done = handle(core, event, now)
        for each in (event, *done):
            diary.note(each)
        return done

    def note_start(worker: Worker) -> None:
        diary.write(What.RUNS, worker.place.job, worker.place.origin)
        time_start(worker)

    def fork_with_name(folder: Path) -> bool:
        diary.host = folder.name
        return fork_node(folder)

    with (
        patch.object(HostCore, "handle", handle_and_note),
        patch.object(Worker, "_time_start", note_start),
        patch.object(vacating._Traffic, "is_owners", lambda _: False),
        patch.object(launcher, "_fork_node", fork_with_name),
    ):
        launcher._main()


if __name__ == "__main__":
    _launch()
