"""How long a desktop takes over its work. docs/simulator.md says where each figure was measured."""

from msgspec import Struct

GB = 1 << 30


class Costs(Struct, frozen=True, forbid_unknown_fields=True):
    """Pauses and seals are fitted to `python -m drills.bench.pause --styles steady`, on four cores."""

    pause_floor: float = 0.012
    pause_per_gb_of_state: float = 0.027
    pause_per_gb_changed: float = 0.025
    first_pause_per_gb: float = 1.7  # a capture with no base, of what has had no head start
    head_start_from_bytes: int = 48 << 20
    head_start_per_gb: float = 1.4  # for which the job runs on before its first capture
    seal_floor: float = 0.1  # hashing, encoding, a sync and the output's upload
    seal_per_gb_of_state: float = 0.35
    seal_per_gb_changed: float = 1.0  # to encode a delta of scattered, incompressible pages
    transfer_floor: float = 0.03  # a handshake, and the receiver's sync
    verify_per_gb_of_state: float = 0.02
    write_behind_bytes: int = 32 << 20  # that a receiver may have yet to write when the last frame comes
    start_floor: float = 0.08
    start_from_standby: float = 0.10
    check_standby_per_gb: float = 0.3  # from the page cache
    standby_per_gb_of_state: float = 0.3
    standby_per_gb_changed: float = 1.5
    agent_start: float = 1.0
    talk_a_save: int = 5500  # bytes to and from the broker, the drills' output included
    # These depend on the program. One that looks at TIDEPOOL_DUE offers no safe point in vain.
    program_start: float = 0.0
    unwanted_safe_point: float = 0.0
    unseen_pause: float = 0.0  # by which a save delays the job, beyond the pause that its agent reports

    def pause(self, state: float, changed: float) -> float:
        return (
            self.pause_floor + (self.pause_per_gb_of_state * state + self.pause_per_gb_changed * changed) / GB
        )

    def first_pause(self, state: float) -> float:
        return self.pause(state, 0) + self.first_pause_per_gb * min(state, self.head_start_from_bytes) / GB

    def head_start(self, state: float) -> float:
        return self.head_start_per_gb * state / GB if state >= self.head_start_from_bytes else 0.0

    def seal(self, state: float, changed: float, disk_rate: float) -> float:
        encoded = changed if changed < state else 0.0  # a whole copy has no delta
        work = (self.seal_per_gb_of_state * state + self.seal_per_gb_changed * encoded) / GB
        return self.seal_floor + max(work, changed / disk_rate)

    def verify(self, state: float, sent: float, disk_rate: float) -> float:
        unwritten = min(sent, self.write_behind_bytes)
        return self.transfer_floor + self.verify_per_gb_of_state * state / GB + unwritten / disk_rate

    def restore(self, state: float, disk_rate: float) -> float:
        return self.start_floor + state / disk_rate

    def check_standby(self, state: float) -> float:
        return self.start_from_standby + self.check_standby_per_gb * state / GB

    def build_standby(self, state: float, disk_rate: float) -> float:
        return 2 * state / disk_rate  # read and written

    def update_standby(self, state: float, changed: float, disk_rate: float) -> float:
        work = (self.standby_per_gb_of_state * state + self.standby_per_gb_changed * changed) / GB
        return max(work, changed / disk_rate) if changed else 0.0
