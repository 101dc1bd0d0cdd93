"""Imitated jobs. No two instances print the same line, so a splice of two histories always shows."""

from typing import Any, TypeAlias

import msgspec
from blake3 import blake3
from msgspec import Struct

from drills.chaos.layout import MIB, SLOT
from tidepool.model.job import Head, Outcome, Output
from tidepool.model.platforms import Platform
from tidepool.model.spec import Bundle, JobSpec

Lines: TypeAlias = tuple[str, ...]

LINE_BYTES = 100


class Program(Struct, frozen=True):
    """Prints one line a step. Its directory is the list of all that it has printed."""

    steps: int = 30
    step_seconds: float = 1.0
    safe_every: int = 1  # steps; 0 for never
    size: int = 8 * MIB
    delta_size: int = MIB
    fail_chance: float = 0.0  # at each step
    starts: bool = True
    lingers: bool = False  # past its steps, until it has been seen to save after the faults
    memory: int = MIB  # that it needs from half way
    results_seconds: float = 0.1  # to upload
    results_size: int = 1000
    grows_to: int = 0  # its size from half way
    open_files: int = 0  # that its snapshots need
    uses: tuple[int, int] = (0, 0)  # of its `memory`, at first and from half way, if that is measured

    def spec(self, **options: Any) -> JobSpec:
        sizes: dict[str, Any] = {"memory": SLOT.memory, "disk": SLOT.disk}
        return JobSpec((msgspec.json.encode(self).decode(),), **sizes | options)

    @classmethod
    def of(cls, spec: JobSpec) -> "Program":
        return msgspec.json.decode(spec.command[0], type=cls)


class State(Struct, frozen=True, omit_defaults=True):
    """What a checkpoint holds."""

    lines: Lines
    output: Output
    fate: Outcome | None
    size: int
    platform: Platform | None = None  # on which its processes ran, if it is a snapshot
    carried: tuple[tuple[Head, Lines], ...] = ()  # segments that the vault lacked, each after that head

    @property
    def root(self) -> str:
        return digest_of(self)

    @property
    def bundle(self) -> Bundle:
        """Of its files, in the vault."""
        return Bundle(digest_of(("files", self.lines, self.size)), self.size)


def digest_of(value: object) -> str:
    return blake3(msgspec.msgpack.encode(value)).hexdigest()
