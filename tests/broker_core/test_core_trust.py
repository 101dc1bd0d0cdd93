"""A ledger that went back in time undoes no cancellation or revocation, and a failover drops no usage."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import Pool, commit, refused
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.vault.questions import WriteForJob
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.fleet import HostState
from tidepool.model.host_messages import Holding
from tidepool.model.job import CommittedSave, Gap, JobState, Output, Stream
from tidepool.model.reasons import Reason
from tidepool.model.views import JoinGrant, Role, UserRequest


def hello_of(campus, stamp, kept, **more):
    own = stamp.sequence if stamp else 0
    return site.SiteHello(f"{campus}:1", stamp, revocations=tuple(kept), own_sequence=own, **more)


class Witnessed(Pool):
    """Its controllers keep what they are sent."""

    def __init__(self):
        self.kept = {"north": [], "south": []}
        super().__init__()
        for user in ("admin", "ada", "bob"):
            self.core.accounts.set_user(UserRequest(user, admin=user != "ada"))
            self.core.accounts.add_token(user, f"{user}-token")
        self.core.members.add_join_token(JoinGrant(Role.HOST, "north", "north-a"), "join")
        self.wanted, self.unwanted, self.array = self.submit(), self.submit(), self.submit(array=3)

    def connect(self, *campuses, stamp=None):
        for campus in campuses:
            hello = hello_of(campus, stamp, self.kept[campus])
            self.links[campus] = self.core.sites.connect(f"{campus}-site", hello)
        self.flush()

    def _deliver(self, link, message):
        if not isinstance(message, site.Witness):
            super()._deliver(link, message)
            return
        (campus,) = (campus for campus, each in self.links.items() if each == link)
        self.kept[campus] += message.revocations

    def revoke_and_restore(self):
        backup = list(self.ledger.items())
        self.core.control.cancel("ada", self.unwanted)
        self.core.control.cancel("ada", f"{self.array}.1")
        self.core.accounts.revoke("ada")
        self.core.accounts.set_user(UserRequest("bob", admin=False))
        self.core.members.revoke("north-a1")
        self.core.members.revoke_join_token("join")
        self.flush()
        stamp, self.ledger = self.core.stamp(), {}
        commit(self.ledger, dict(_recovered(backup, [], 0)))
        self.restart()
        return stamp


def test_controllers_give_back_what_was_revoked_after_a_backup():
    pool = Witnessed()
    stamp = pool.revoke_and_restore()
    pool.connect("north", stamp=stamp)
    assert "waits for south-site" in refused(Code.UNAVAILABLE, pool.core.accounts.authenticate, "bob-token")
    assert not pool.routes
    pool.connect("south", "north", stamp=stamp)
    pool.wait(5)
    pool.report("north", "north-b1", "north-b2", "north-c1", "north-c2")
    assert pool.open("north", 9) == [pool.wanted, f"{pool.array}.0", f"{pool.array}.2"]
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "ada-token")
    refused(Code.UNAUTHENTICATED, pool.core.members.grant_of, "join")
    refused(Code.FORBIDDEN, pool.core.members.require, "north-a1")
    assert not pool.core.accounts.authenticate("bob-token").admin


@pytest.mark.parametrize("memory", ["wiped", "with a gap"])
def test_with_no_witness_nothing_runs_and_nobody_is_let_in_without_the_administrator(memory):
    pool = Witnessed()
    stamp = pool.revoke_and_restore()
    for kept in pool.kept.values():
        del kept[: 1 if memory == "with a gap" else None]
    pool.connect("north", "south", stamp=stamp if memory == "with a gap" else None)
    pool.wait(60)
    assert "broker recover" in refused(Code.UNAVAILABLE, pool.core.accounts.authenticate, "bob-token")
    refused(Code.UNAVAILABLE, pool.core.members.enrol, "join", "stranger", "key")
    assert pool.core.accounts.authenticate(pool.core.accounts.rescue_token).admin
    pool.core.trust.accept()
    pool.connect("north", "south")
    assert pool.open("north", 9) == []
    assert pool.record(pool.unwanted).state is JobState.HELD
    assert "may have been cancelled" in pool.record(pool.unwanted).reason


def test_failovers_drop_no_usage_and_count_none_twice():
    pool = Pool()
    pool.running()
    for seconds in (30, 70, 5):
        for _ in range(seconds):
            pool.wait(1)
        pool.now += 1000  # the next leader's clock is fast
        pool.restart()
        pool.connect("north", "south")
    pool.wait(2)
    (ada,) = pool.core.meter.report(pool.core.accounts.get("ada"), None, None).users
    assert ada.slot_seconds == 30 + 70 + 5 + 2


def test_a_revocation_is_given_back_even_after_the_administrator_has_gone_on_without_it():
    pool = Witnessed()
    stamp = pool.revoke_and_restore()
    pool.core.trust.accept()
    assert pool.core.accounts.authenticate("ada-token")
    pool.connect("north", stamp=stamp)
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "ada-token")
    assert pool.record(pool.unwanted).state is JobState.CANCELLED


def start_from_disk_with_new_controllers(pool):
    stamp = pool.core.stamp()
    pool.restart()
    pool.core.trust.begin(copied=False)
    for campus in ("north", "south"):
        hello = site.SiteHello(f"{campus}:1", stamp, is_new=True)
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
    pool.wait(60)


def test_controllers_that_started_from_disk_too_do_not_vouch_without_a_host():
    pool = Pool()
    start_from_disk_with_new_controllers(pool)
    assert "more of its hosts" in refused(Code.UNAVAILABLE, pool.submit)
    pool.report("north", *(f"north-{lab}{number}" for lab in "abc" for number in "12"))
    pool.report("south", "south-a1")
    pool.wait(1)
    refused(Code.UNAVAILABLE, pool.submit)
    pool.wait(3)
    assert pool.submit()


def test_a_ledger_from_before_any_controller_joined_does_not_vouch_for_itself():
    pool = Pool()
    pool.ledger = {key: value for key, value in pool.ledger.items() if not key.endswith("-site")}
    pool.ledger = {key: value for key, value in pool.ledger.items() if not key.startswith("posting/")}
    pool.restart()
    pool.core.trust.begin(copied=False)
    pool.wait(60)
    refused(Code.UNAVAILABLE, pool.submit)


def restart_a_running_pool(pool, *, new=(), kept_running=()):
    pool.wait(1)
    stamp = pool.core.stamp()
    pool.restart()
    pool.core.trust.begin(copied=False)
    for campus in (*new, *kept_running):
        hello = site.SiteHello(f"{campus}:1", stamp, is_new=campus in new)
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
    pool.wait(60)


@pytest.mark.parametrize("way_out", ["it returns", "it is revoked", "the administrator's word"])
def test_every_controller_that_served_is_heard_however_long_that_takes(way_out):
    pool = Pool()
    restart_a_running_pool(pool, kept_running=["north"])
    pool.report("north", "north-a1")
    pool.report("south", "south-a1")
    pool.wait(3600)
    restart_a_running_pool(pool, kept_running=["north"])  # by now north has been given both campuses
    assert "waits for south-site" in refused(Code.UNAVAILABLE, pool.submit)
    if way_out == "it returns":
        pool.connect("south")
    elif way_out == "it is revoked":
        pool.core.members.revoke("south-site")
        pool.report("south", "south-a1")
    else:
        pool.core.trust.accept()
    pool.wait(1)
    assert pool.submit()


def test_most_of_the_hosts_are_heard_if_the_controllers_started_from_disk_too():
    pool = Pool()
    restart_a_running_pool(pool, new=["north", "south"])
    for _ in range(2):
        pool.report("north", *(f"north-{lab}{number}" for lab in "abc" for number in "12"))
        pool.connect("north", "south")  # having met hosts, they no longer call themselves new
        pool.wait(3600)
    assert "1 more of its hosts" in refused(Code.UNAVAILABLE, pool.submit)
    pool.report("south", "south-a1")
    pool.wait(1)
    assert pool.submit()


def test_hosts_and_controllers_that_had_left_are_not_waited_for():
    pool = Pool()
    pool.wait(1)
    pool.disconnect("south")
    pool.report("north", "north-a1", "north-a2", "north-b1", "north-b2", "north-c1", state=HostState.AWAY)
    pool.report("south", *(f"south-{lab}{n}" for lab in "abc" for n in "12"), state=HostState.AWAY)
    pool.wait(1)
    pool.wait(60)
    restart_a_running_pool(pool, new=["north"])
    pool.report("north", "north-c2")
    pool.wait(5)
    assert pool.submit()


def lose_saves(pool, job, count):
    """Restores the ledger as it is now, after that many more saves. Returns what their holders keep."""
    backup, saves = list(pool.ledger.items()), []
    if not pool.record(job).runner:
        assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
    for _ in range(count):
        assert not pool.save(job)
        saves.append(CommittedSave(pool.record(job).saved, pool.record(job).output))
    pool.ledger = {key: value for key, value in _recovered(backup, [], 0) if key != "doubt/pool"}
    pool.restart()
    pool.connect("north", "south")
    return saves


def give_back(pool, job, save, host="north-b1"):
    holding = Holding(job, "run", 1, copies=(save.saved.checkpoint,), lost_save=save)
    pool.say(host.partition("-")[0], site.Heard(host, holding))
    return pool.record(job)


@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_the_latest_lost_save_is_taken_back_whichever_holder_speaks_first(order):
    pool = Pool()
    job = pool.running()
    pool.save(job)
    kept, saves = pool.record(job).output.stdout, lose_saves(pool, job, 3)
    assert not pool.record(job).has_outlived(saves[-1].saved.checkpoint)
    pool.change(job, site.Hold("No copy is left.", Reason.ALL_COPIES_GONE))
    for index in order:
        record = give_back(pool, job, saves[index])
    assert (record.state, record.saved, record.output) == ("restoring", saves[2].saved, saves[2].output)
    assert record.gaps == (Gap(Stream.STDOUT, kept, saves[2].output.stdout),)


def test_a_lost_save_stops_a_fresh_start_but_never_undoes_a_commit():
    for has_saved in (False, True):
        pool = Pool()
        job = f"{pool.submit(array=1)}.0"
        *_, save = lose_saves(pool, job, 3)
        pool.report("north", "north-a1")
        assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
        if has_saved:
            pool.save(job)
        before, after = pool.record(job), give_back(pool, job, save, "south-b1")
        assert after == before if has_saved else (after.saved, after.runner) == (save.saved, None)
        assert after.has_outlived(save.saved.checkpoint) == has_saved


def test_a_host_cannot_make_a_save_up():
    pool = Pool()
    other, job = pool.running(), pool.running("north-a2")
    [save] = lose_saves(pool, job, 1)
    forged = replace(save.saved, checkpoint=replace(save.saved.checkpoint, root="forged"))
    assert give_back(pool, other, save).saved is None
    assert give_back(pool, job, replace(save, saved=forged)).saved is None
    assert give_back(pool, job, replace(save, output=Output())).saved is None
    assert give_back(pool, job, save).saved == save.saved


def test_a_second_recovery_leaves_the_gap_of_the_first_to_be_read_by_itself():
    pool = Pool()
    job = pool.running()
    [first] = give_back(pool, job, *lose_saves(pool, job, 1)).gaps
    pool.report("north", "north-a1")
    assert not pool.claim(job, "north-a1")
    [save] = lose_saves(pool, job, 1)
    assert give_back(pool, job, save).gaps == (first, Gap(Stream.STDOUT, first.after, save.output.stdout))


@pytest.mark.parametrize("ends_first", [False, True])
def test_a_task_that_started_in_lost_writes_counts_as_started(ends_first, monkeypatch):
    monkeypatch.setattr(
        "tidepool.broker.core.recovery.cancellations._as_ranges", lambda _: ()
    )  # or it runs again
    pool = Witnessed()
    pool.core.control.cancel("ada", pool.wanted)
    pool.core.control.cancel("ada", pool.unwanted)
    pool.flush()
    backup = list(pool.ledger.items())
    [task] = pool.open("north", 1)
    assert not pool.claim(task, "north-a1") and not (pool.end(task) if ends_first else pool.save(task))
    pool.core.control.cancel("ada", pool.array)
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), dict(_recovered(backup, [], 0))
    pool.restart()
    pool.connect("north", "south", stamp=stamp)
    first, *_ = pool.core.reports.tasks("ada", pool.array, started=True).jobs or [None]
    assert first and first.id == task and first.warning


def test_a_revocation_during_the_review_takes_no_lost_ones_number():
    pool = Witnessed()
    stamp = pool.revoke_and_restore()
    pool.core.members.revoke("south-site")
    pool.connect("north", stamp=stamp)
    assert pool.record(pool.unwanted).state is JobState.CANCELLED


@pytest.mark.parametrize("copied", [False, True])
def test_a_disk_that_may_be_old_takes_no_output_that_the_newest_would_lack(copied):
    pool = Pool()
    job, other = pool.running("north-a1"), pool.running("north-a2")
    stamp = pool.core.stamp()
    pool.restart()
    pool.core.trust.begin(copied=copied)
    refused(Code.UNAVAILABLE, WriteForJob("north-a1", job, 1).put_to, pool.core)
    refused(Code.UNAVAILABLE, WriteForJob("north-a1", "99", 1).put_to, pool.core)  # nor stops a newer job
    pool.connect("north", stamp=stamp)
    if not copied:  # saves go on while it waits for the other campus
        pool.wait(5)
        pool.report("north", "north-a1")
        assert pool.core.trust.is_unwitnessed and WriteForJob("north-a1", job, 1).put_to(pool.core).grant
    refused(Code.UNAVAILABLE, WriteForJob("north-a2", other, 1).put_to, pool.core)
