"""What a desktop's work costs it."""

from typing import TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

GB = 1 << 30
Amount = TypeVar("Amount", float, NDArray[np.float64])


class Costs(Struct, frozen=True, forbid_unknown_fields=True):
    """CPU seconds, unless a name says otherwise. journal/simulated-costs.md has the measurements."""

    # A capture, on the runner
    pause_floor: float = 0.012
    scan_per_gb: float = 0.125  # of the whole state
    copy_per_gb: float = 0.55  # of the changed pages
    new_memory_per_gb: float = 1.2  # if it holds everything
    hash_per_gb: float = 0.35  # of those pages, after the pause
    capture_threads: int = 4
    seal_floor: float = 0.02
    always_whole_bytes: int = 64 << 20  # a runner holds all of so small a state

    # More for a snapshot, on one thread and within the pause
    dump_floor: float = 0.04
    dump_per_gb: float = 0.12

    # A transfer, and a holder's work
    handshake_seconds: float = 0.03
    talk_per_end: float = 0.04  # a connection, and the reports around it
    wire_per_gb: float = 0.9  # at each end
    take_per_gb: float = 0.1  # to hash the packs that arrive
    tables_per_gb: float = 0.015  # of the whole state
    write_per_gb: float = 0.45
    written_per_byte_changed: float = 1.25  # compaction included
    written_per_byte_of_state: float = 0.0006  # its tables
    write_behind_bytes: int = 32 << 20  # that a receiver may have yet to write when the last frame comes
    read_back_per_gb: float = 0.18

    # More for real programs' pages. Noise is sent as it is.
    survey_per_gb: float = 0.45  # of the whole state, after each capture's pause
    pack_per_gb: float = 2.4  # on the runner, which also unpacks and compares
    frames_per_gb: float = 0.2  # of the pages, on each host that receives
    unpack_per_gb: float = 1.0  # and hash, in a restore or on a host that a holder serves from its store

    # A restore
    start_floor: float = 0.08
    restore_per_gb: float = 1.5
    restore_seconds_per_gb: float = 1.0  # from the page cache, with its fingerprints
    snapshot_restore_seconds_per_gb: float = 1.0  # likewise, until the job computes, on four cores
    restore_tail_seconds_per_gb: float = 0.1
    agent_start: float = 1.0

    # Who pays for the agent's CPU
    watch_share: float = 0.0015  # of a core, for each running job
    watch_share_per_gb: float = 0.001  # of its state
    # The share of it that jobs lose with one core to spare, and with more. With none they lose it all.
    last_core_loss: float = 0.4
    spare_core_loss: float = 0.03

    # Bytes written back for each that a job changes in a directory on the disk. Large folios go whole.
    write_back_amplification: float = 120.0
    talk_a_save: int = 5500  # bytes to and from the broker, the drills' output included

    # Added to every program's own
    program_start: float = 0.0
    unwanted_safe_point: float = 15e-6  # a look at TIDEPOOL_DUE, after each step
    unseen_pause: float = 0.0  # by which a save delays the job, beyond what its agent reports

    def cpu_share(self, spare_cores: int) -> float:
        return 1.0 if spare_cores <= 0 else self.last_core_loss if spare_cores == 1 else self.spare_core_loss

    def watch(self, state: Amount) -> Amount:
        return self.watch_share + self.watch_share_per_gb * state / GB

    def capture(self, state: Amount, changed: Amount) -> Amount:
        """A change of the whole state stands for a capture that holds everything."""
        work = self.scan_per_gb * state + self.copy_per_gb * changed
        return (work + self.new_memory_per_gb * state * (changed >= state)) / GB

    def pause(self, state: Amount, changed: Amount) -> Amount:
        return self.pause_floor + self.capture(state, changed) / self.capture_threads

    def dump(self, state: Amount) -> Amount:
        return self.dump_floor + self.dump_per_gb * state / GB

    def seal(self, changed: Amount) -> Amount:
        return self.seal_floor + self.hash_per_gb * changed / GB

    def survey(self, state: Amount, packing: Amount) -> Amount:
        return self.survey_per_gb * state * (packing < 1) / GB

    def pack(self, pages: Amount, packing: Amount) -> Amount:
        return self.pack_per_gb * pages * (packing < 1) / GB

    def unpack(self, pages: Amount, packing: Amount) -> Amount:
        return self.unpack_per_gb * pages * (packing < 1) / GB

    def send(self, size: Amount) -> Amount:
        return self.talk_per_end + self.wire_per_gb * size / GB

    def receive(self, state: Amount, pages: Amount, packing: Amount) -> Amount:
        per_gb = (self.wire_per_gb + self.take_per_gb) * packing + self.frames_per_gb * (packing < 1)
        return self.talk_per_end + (per_gb * pages + self.tables_per_gb * state) / GB

    def written(self, state: Amount, changed: Amount) -> Amount:
        """Of packed sizes."""
        return self.written_per_byte_changed * changed + self.written_per_byte_of_state * state

    def restore(self, state: float, packing: float) -> float:
        return self.restore_per_gb * state / GB + self.unpack(state, packing)

    def restore_seconds(self, state: float, reading_seconds: float, *, is_snapshot: bool = False) -> float:
        per_gb = self.snapshot_restore_seconds_per_gb if is_snapshot else self.restore_seconds_per_gb
        return self.start_floor + max(per_gb * state / GB, reading_seconds)

    def restore_after_arrival(self, state: float) -> float:
        """Of a restore that has read its copy as it came."""
        return self.start_floor + self.restore_tail_seconds_per_gb * state / GB
