"""The procedures of docs/administering.md and docs/brokers.md, with no wait that they do not ask for."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import product
from random import Random

from drills.procedures.machines import CAMPUSES, LABS, Machines
from drills.procedures.users import Users
from drills.real.answers import WrongAnswer
from tidepool.node.version import OLDEST_PEER

RELEASES = {
    "0.3.0": "21a54f8",
    "f0639de": "f0639de",
    "0.4.0": "e6ae0a1",
    "0.5.0": "4a366ebd",
    "0.5.1": "7b7da0f5",
    "0.6.0": "1bfa6f5e",
}
SITES = [f"{campus}-site" for campus in CAMPUSES]
HOSTS = [f"{lab}-host1" for labs in LABS.values() for lab in labs]
TIMED = "backups"
NEEDS_RECOVERY = "No controller knows of them all"
MAY_BE_CANCELLED = "this job may have been cancelled since"
MAY_HAVE_JOINED = "a host that has joined since may have a later save"
MAY_HAVE_SAVED = "a host that has been off since may have a later save"


@dataclass(frozen=True)
class Procedure:
    follow: Callable[[Machines, Users], None]
    brokers: int
    old: str | None = None  # the commit that the pool runs at first


def add_brokers(pool: Machines, count: int) -> None:
    for _ in range(count):
        pool.join("broker", pool.chance.choice(CAMPUSES))
    pool.wait_for_brokers()
    pool.hand_out(pool.step("token", "user", "admin"))


def grow(pool: Machines, _: Users) -> None:
    with pool.kills():
        add_brokers(pool, 2)
    pool.wait_for_brokers()
    pool.set_aside("broker1")
    pool.step("revoke", "broker1")


def move(pool: Machines, _: Users) -> None:
    with pool.kills():
        for old in list(pool.brokers):
            add_brokers(pool, 1)
            pool.step("revoke", old)
            pool.set_aside(old)


def replace_gone(pool: Machines, _: Users) -> None:
    for _round in range(2):
        pool.set_aside(gone := pool.leader())
        with pool.kills():
            pool.step("revoke", gone)
            add_brokers(pool, 1)
        pool.wait_for_brokers()


def wipe_in_turn(pool: Machines, _: Users) -> None:
    with pool.kills():
        for broker in pool.brokers:
            pool.wait_for_brokers()
            pool.stop(broker)
            pool.wipe(broker)
            pool.start(broker)


def old_disk(pool: Machines, users: Users) -> None:
    """Of the leader."""
    pool.stop(broker := pool.leader())
    copy = pool.copy_data(broker)
    pool.start(broker)
    users.await_progress()
    pool.wait_for_brokers()
    pool.kill(broker)
    pool.swap_data(broker, copy)
    pool.start(broker)
    with pool.kills():
        pool.wait_for_brokers()


def first_of_two_wiped(pool: Machines, _: Users) -> None:
    add_brokers(pool, 1)
    pool.kill("broker1")
    pool.wipe("broker1")
    pool.start("broker1")
    with pool.kills():
        pool.wait_for_brokers()


def first_of_two_gone(pool: Machines, _: Users) -> None:
    add_brokers(pool, 1)
    go_on_without(pool, "broker1")


def go_on_without(pool: Machines, gone: str) -> None:
    pool.set_aside(gone)
    pool.start(*pool.brokers)
    with pool.kills():
        pool.step("broker", "recover", pool.dir(pool.chance.choice(pool.brokers)), "--without", gone)
        pool.step("revoke", gone)
        add_brokers(pool, 1)


def cold_start(pool: Machines, _: Users) -> None:
    """The leader's disk comes back empty."""
    leader = pool.leader()
    pool.kill(*pool.brokers)
    pool.wipe(leader)
    pool.start(*pool.brokers)
    with pool.kills():
        pool.wait_for_brokers()


def cold_start_without(pool: Machines, _: Users) -> None:
    leader = pool.leader()
    pool.kill(*pool.brokers)
    go_on_without(pool, leader)


def copied_folder(pool: Machines, _: Users) -> None:
    pool.stop("broker1")
    pool.swap_data("broker1", pool.copy_data("broker1"))
    pool.start("broker1")
    with pool.kills():
        pool.step("broker", "recover", pool.dir("broker1"))
        pool.wait_for_brokers()


def halt(pool: Machines, users: Users, *, accepts_loss: bool) -> None:
    since = time.monotonic()
    pool.stop("broker1")
    other = pool.copy_data("broker1")
    pool.start("broker1")
    users.await_progress()
    users.await_progress()
    pool.kill("broker1")
    pool.swap_data("broker1", other)
    if accepts_loss:
        users.accept_loss(since)
    pool.start("broker1")
    with pool.kills():
        pool.await_broker("halts", lambda health: "has lost writes" in health["state"])
        if accepts_loss:
            pool.step("broker", "recover", pool.dir("broker1"))
        else:
            pool.stop("broker1")
            pool.swap_data("broker1", other)
            pool.start("broker1")
        pool.wait_for_brokers()


def restore(
    pool: Machines, users: Users, *, salvages: bool, is_too_old: bool = False, twice: bool = False
) -> None:
    broker, timed = pool.brokers[0], pool.folder / TIMED / "latest"
    backup, folder = timed if timed.exists() else pool.folder / "backup", pool.dir(broker)
    take = partial(pool.insist, lambda: pool.old("backup", "take", folder, backup))
    if backup != timed:
        take()
    users.await_progress()
    since = time.monotonic()
    if pool.old is not pool.new:
        take()
    elif backup != timed:
        with pool.kills():
            take()
    pool.step("backup", "verify", backup)
    users.await_progress()
    pool.stop(*pool.brokers)
    salvage = [f"--salvage={pool.set_aside(each)}" for each in list(pool.brokers)]
    late = salvage.pop() if twice else None
    if not salvages:  # otherwise all that was acknowledged is owed
        users.accept_loss(since)
    pool.step("backup", "restore", backup, folder, *(salvage if salvages else ["--backup-only"]))
    pool.hand_out((folder / "admin.toml").read_text())
    pool.brokers = [broker]
    pool.start(broker)
    if twice:  # the last old folder turns up late
        pool.wait_for_brokers()
        users.await_progress()
        pool.stop(broker)
        pool.step("backup", "restore", backup, folder, late)
        pool.hand_out((folder / "admin.toml").read_text())
        pool.start(broker)
    if is_too_old:  # the new broker would refuse its controllers
        pool.stop(*HOSTS, *SITES)
        pool.start(*SITES, *HOSTS)
    with pool.kills():
        health = pool.await_broker(
            "has heard the controllers", lambda b: b["ready"] or NEEDS_RECOVERY in b["state"]
        )
        if needs_recovery := NEEDS_RECOVERY in health["state"]:
            pool.step("broker", "recover", folder)
        pool.wait_for_brokers()
        has_lost_a_controller = is_too_old or not pool.killed.isdisjoint(SITES)
        if needs_recovery and not has_lost_a_controller:
            raise WrongAnswer(f"every controller kept running, and yet: {health['state']}")
        if has_lost_a_controller:  # and the readers' host is off, so the manual has users release their jobs
            excuse = MAY_BE_CANCELLED if needs_recovery else MAY_HAVE_JOINED if is_too_old else MAY_HAVE_SAVED
            for job in json.loads(pool.step("status", "--state", "held", "--json")):
                if excuse in job["reason"]:  # any other hold is judged at the end
                    pool.step("release", job["id"])
            pool.insist(partial(pool.backlog.release, excuse))
        pool.wait_for_brokers()
        add_brokers(pool, 2)
    if pool.old is not pool.new and not is_too_old:
        upgrade_the_rest(pool)


def rekey(pool: Machines, _: Users) -> None:
    pool.stop(*pool.brokers)
    first, *others = map(pool.dir, sorted(pool.brokers))
    pool.step("broker", "rekey", first)
    for folder in others:
        pool.step("broker", "rekey", folder, "--from", first / "credentials/pool.json")
    pool.start(*pool.brokers)
    pool.hand_out((first / "admin.toml").read_text())
    with pool.kills():
        pool.wait_for_brokers()


def upgrade(pool: Machines, _: Users) -> None:
    pool.step("backup", "take", pool.dir("broker1"), pool.folder / "backup")
    leader = pool.leader()
    first, *others = sorted(pool.brokers, key=lambda broker: broker == leader)
    pool.wait_for_brokers()
    restart(pool, first)
    with pool.kills():
        for broker in others:
            pool.wait_for_brokers()
            restart(pool, broker)
        upgrade_the_rest(pool)


def upgrade_stopped(pool: Machines, _: Users) -> None:
    """As a pool older than 0.5.1 must be."""
    pool.step("backup", "take", pool.dir("broker1"), pool.folder / "backup")
    servers = [*pool.brokers, *SITES]
    pool.say("every node stops, and then starts")
    pool.stop(*HOSTS, *servers)
    pool.start(*servers, *HOSTS)
    with pool.kills():
        pool.wait_for_brokers()


def upgrade_the_rest(pool: Machines) -> None:
    for campus in CAMPUSES:
        restart(pool, f"{campus}-site")
    for lab in (lab for labs in LABS.values() for lab in labs):
        pool.drain(lab)
        restart(pool, f"{lab}-host1")
        pool.step("undrain", lab)


def restart(pool: Machines, name: str) -> None:
    pool.say(f"{name} restarts")
    pool.stop(name)
    pool.start(name)


def reinstall(pool: Machines, _: Users) -> None:
    """Every host in turn, so that no copy outlives it."""
    with pool.kills():
        for lab in (lab for labs in LABS.values() for lab in labs):
            pool.drain(lab)
            pool.kill(host := f"{lab}-host1")
            pool.wipe(host)
            pool.start(host)
            pool.step("undrain", lab)


def shut_out(pool: Machines, _: Users) -> None:
    with pool.kills():
        for campus, labs in LABS.items():
            for name in (f"{labs[0]}-host1", f"{campus}-site"):
                pool.step("revoke", name)
                pool.set_aside(name)
            pool.join("site", campus)


PROCEDURES = {
    "grow": Procedure(grow, 1),
    "move-one": Procedure(move, 1),
    "move-three": Procedure(move, 3),
    "replace-gone": Procedure(replace_gone, 3),
    "wipe-in-turn": Procedure(wipe_in_turn, 3),
    "old-disk": Procedure(old_disk, 3),
    "first-of-two-wiped": Procedure(first_of_two_wiped, 1),
    "first-of-two-gone": Procedure(first_of_two_gone, 1),
    "cold-start": Procedure(cold_start, 3),
    "cold-start-without": Procedure(cold_start_without, 3),
    "copied-folder": Procedure(copied_folder, 1),
    "halt-and-put-back": Procedure(partial(halt, accepts_loss=False), 1),
    "halt-and-recover": Procedure(partial(halt, accepts_loss=True), 1),
    "restore": Procedure(partial(restore, salvages=True), 3),
    "restore-unsalvaged": Procedure(partial(restore, salvages=False), 1),
    "restore-twice": Procedure(partial(restore, salvages=True, twice=True), 3),
    "rekey": Procedure(rekey, 3),
    "reinstall": Procedure(reinstall, 1),
    "shut-out": Procedure(shut_out, 3),
}
for release, commit in RELEASES.items():
    is_too_old = list(RELEASES).index(release) < list(RELEASES).index(OLDEST_PEER)
    follow = partial(restore, salvages=True, is_too_old=is_too_old)
    PROCEDURES[f"restore-{release}"] = Procedure(follow, 3, commit)
    PROCEDURES[f"upgrade-{release}"] = Procedure(upgrade_stopped if is_too_old else upgrade, 3, commit)

# They take any three brokers, leave three, and may lose nothing.
PAIRED = (
    *("move-three", "replace-gone", "wipe-in-turn", "old-disk", "cold-start", "cold-start-without"),
    *("restore", "restore-twice", "rekey", "reinstall"),
)


def draw_pairs(count: int, chance: Random) -> list[str]:
    return chance.sample(["+".join(pair) for pair in product(PAIRED, repeat=2)], count)


def procedure_named(name: str) -> Procedure:
    first, *others = (PROCEDURES[each] for each in name.split("+"))

    def follow(pool: Machines, users: Users) -> None:
        first.follow(pool, users)
        for other in others:
            pool.wait_for_brokers()
            (pool.folder / TIMED).mkdir(exist_ok=True)
            pool.step("backup", "rotate", pool.dir(pool.brokers[0]), pool.folder / TIMED)
            pool.killed.clear()
            other.follow(pool, users)

    return Procedure(follow, first.brokers, first.old)
