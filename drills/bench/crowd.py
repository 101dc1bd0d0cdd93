"""A fleet of any size in the reference pool's proportions, and the processes that imitate its hosts."""

import ipaddress
import itertools
import multiprocessing
import os
import resource
import signal
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from math import inf
from multiprocessing.process import BaseProcess
from pathlib import Path

import msgspec

from drills.bench.gauges import connect, require, spread, wait_until
from drills.bench.imitation import ImitatedHost, LabOrder, Sighting, imitate
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.views import JoinGrant, Role

BIGGEST_CAMPUS = "anchor"
PROMISED_SECONDS = 5.0  # from a server's failure to each job's next save
CAMPUS_SHARES = {"anchor": 1400, "beacon": 1000, "cove": 750, "dune": 500, "eddy": 270, "ferry": 80}
LAB_SIZES = (24, 40, 60, 100)
FEWEST_LABS = 3  # on a campus, so that every campus can save at home
DOOMED_LAB = "anchor-big"
RARE_LAB = "anchor-1"
DOOMED_HOSTS = 300  # or a fifth of its campus, if that is fewer
FIRST_LAB_IP = 256  # counted from the pool's network, past its servers


def labs_of(hosts: int) -> dict[str, dict[str, int]]:
    """By campus, each lab's number of hosts."""
    campuses = {}
    for campus, share in CAMPUS_SHARES.items():
        left = size = max(FEWEST_LABS, round(hosts * share / sum(CAMPUS_SHARES.values())))
        labs = {DOOMED_LAB: min(DOOMED_HOSTS, size // 5)} if DOOMED_LAB.startswith(campus) else {}
        left -= sum(labs.values())
        for number, usual in enumerate(itertools.cycle(LAB_SIZES), 1):
            if not left:
                break
            labs[f"{campus}-{number}"] = taken = min(usual, left, size // FEWEST_LABS)
            left -= taken
        campuses[campus] = labs
    return campuses


def lateness(waits: Collection[float]) -> str:
    late = sum(wait > PROMISED_SECONDS for wait in waits)
    return f"{spread(list(waits))}, {late} after {PROMISED_SECONDS:.0f} s"


def empty_fleet(campuses: dict[str, dict[str, int]]) -> Fleet:
    """The servers and the links, with no real host."""
    return Fleet(
        tuple(
            CampusEntry(campus, labs=tuple(LabEntry(lab, hosts=0) for lab in labs))
            for campus, labs in campuses.items()
        )
    )


class Crowd:
    """The doomed lab has a process of its own, so that stopping that process silences it."""

    def __init__(
        self, pool: LocalPool, campuses: dict[str, dict[str, int]], imitators: int, slots: int = 1
    ) -> None:
        self._imitators = imitators
        self.size = sum(sum(labs.values()) for labs in campuses.values())
        self.doomed_hosts = sum(labs.get(DOOMED_LAB, 0) for labs in campuses.values())
        self._pool = pool
        self._folder = pool.path
        self._orders = _order_labs(pool, campuses, slots)
        self._processes: list[BaseProcess] = []

    @contextmanager
    def running(self, kind: type[ImitatedHost] = ImitatedHost) -> Iterator[None]:
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        doomed = [lab for lab in self._orders if lab.name == DOOMED_LAB]
        others = sorted((lab for lab in self._orders if lab not in doomed), key=lambda lab: lab.hosts)
        count = min(self._imitators, len(others))
        try:
            for index, labs in enumerate([doomed, *(others[start::count] for start in range(count))]):
                arguments = (kind, labs, self._folder / f"crowd{index}", self._log(index))
                self._log(index).touch()
                process = multiprocessing.get_context("spawn").Process(target=imitate, args=arguments)
                process.start()
                self._processes.append(process)
            yield
        finally:
            for each in self._processes:
                each.kill()
                each.join()

    @property
    def pids(self) -> list[int]:
        require(all(process.is_alive() for process in self._processes), "the imitated hosts are all running")
        return [process.pid for process in self._processes if process.pid]

    def wait_until_ready(self) -> None:
        def all_ready() -> bool:
            ready = sum(campus.hosts.get("ready", 0) for campus in client.pool().campuses)
            return bool(self.pids) and ready == self.size

        with connect(self._pool) as client:
            wait_until("every host", all_ready, every=0.25)

    def jobs_with(self, kind: str, since: float = 0.0) -> set[JobId]:
        return {each.job for each in self.sightings(kind, since)}

    def waits_to_save(self, fault_at: float, seconds: float) -> dict[JobId, float]:
        """For each job that captured within so long of a fault: from the later of the two to a save."""
        captured: dict[JobId, float] = {}
        waits: dict[JobId, float] = {}
        seen = self.sightings("capture", fault_at - seconds) + self.sightings("save", fault_at - seconds)
        for each in sorted(seen, key=lambda each: each.at):
            if each.kind == "capture" and each.at < fault_at + seconds:
                captured.setdefault(each.job, max(each.at, fault_at))
            elif each.kind == "save" and (since := captured.pop(each.job, inf)) < each.at:
                waits[each.job] = max(each.at - since, waits.get(each.job, 0.0))
        return waits | dict.fromkeys(captured, inf)

    def redial(self) -> None:
        """Every host hangs up and connects again."""
        for pid in self.pids:
            os.kill(pid, signal.SIGUSR1)

    @contextmanager
    def doomed_lab_silent(self) -> Iterator[None]:
        pid = self.pids[0]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def sightings(self, kind: str, since: float = 0.0) -> list[Sighting]:
        decode, found = msgspec.json.Decoder(Sighting).decode_lines, []
        for index in range(len(self._processes)):
            whole_lines = self._log(index).read_bytes().rpartition(b"\n")[0]
            found += [each for each in decode(whole_lines) if each.kind == kind and each.at >= since]
        return sorted(found, key=lambda each: each.at)

    def _log(self, index: int) -> Path:
        return self._folder / f"crowd{index}.log"


def _order_labs(pool: LocalPool, campuses: dict[str, dict[str, int]], slots: int) -> list[LabOrder]:
    first_ip, orders = ipaddress.ip_address(pool.plan.network) + FIRST_LAB_IP, list[LabOrder]()
    controllers = {site.grant.campus: site.settings.listen for site in pool.with_role(Role.SITE)}
    with connect(pool) as client:
        for campus, labs in campuses.items():
            for lab, hosts in labs.items():
                token = client.admin.add_join_token(JoinGrant(Role.HOST, campus, lab))
                ip = str(first_ip + len(orders))
                orders.append(LabOrder(lab, hosts, ip, token, controllers[campus], lab == RARE_LAB, slots))
    return orders
