"""Spend the spare uplink budget on keeping one of a light job's two copies on another campus."""

from collections.abc import Iterator

from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job
from tidepool.site.tending.choosing import ABROAD, Chooser
from tidepool.site.tending.targets import Targets

LIGHT_BYTES = 64 << 20
UPLINK_USE = 0.4  # of its budget; beyond this no more jobs are sent abroad


def install() -> None:
    improve, tiers = Targets._improve, Chooser._tiers
    wanted_abroad: set[Job] = set()

    def improve_or_send_abroad(self: Targets, job: Job, runner: Host | None, kept: list[Host]) -> None:
        uplink = self._desk.fleet.uplink
        if not 0 < job.delta_size < LIGHT_BYTES or len(self._desk.fleet.home_labs) < 3:
            improve(self, job, runner, kept)
        elif all(host.local for host in kept) and uplink.use < UPLINK_USE and not uplink.outward.owed_bytes:
            wanted_abroad.add(job)
            kept[-1] = self._chooser.holder(job, runner, kept[:-1]) or kept[-1]
            wanted_abroad.remove(job)

    def tiers_or_abroad(
        self: Chooser, job: Job, runner: Host | None, taken: set[Lab], nearer_than: int
    ) -> Iterator[list[Lab]]:
        if job not in wanted_abroad:
            return tiers(self, job, runner, taken, nearer_than)
        labs = self._desk.fleet.other_labs
        idle = [lab for lab in labs if lab.in_touch and lab.uplink.inward.pressure < 0.02]
        return iter([[lab for lab in idle if self.distance(lab, runner) == ABROAD]])

    setattr(Targets, "_improve", improve_or_send_abroad)  # noqa: B010
    setattr(Chooser, "_tiers", tiers_or_abroad)  # noqa: B010
