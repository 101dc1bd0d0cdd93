"""Admission, fair share, the choice of campus, and what status says of a wait."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tidepool.broker.core.placement.dispatch import MOST_UNSEEN, PATIENCE_SECONDS, ROOMY
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.fleet import HostState, Offer
from tidepool.model.site_messages import Load
from tidepool.model.spec import CHECKPOINT, FEATURES, GIB, SNAPSHOTS, Bundle, JobSpec, Resources
from tidepool.model.views import SubmitRequest, UserRequest

NORTH = [f"north-{lab}{number}" for lab in "abc" for number in "12"]
SOUTH = [name.replace("north", "south") for name in NORTH]
WIDE = replace(OFFER, slots=500, total=Resources(1000 * GIB, 9000 * GIB, 500))


@pytest.fixture
def pool():
    return Pool()


def test_a_key_gives_the_same_job_across_a_restart_even_when_the_queue_is_full():
    pool = Pool(max_queued=2)
    job = pool.submit(key="k")
    assert pool.submit("bob", key="k") != job
    pool.restart()
    assert pool.submit(key="k") == job
    refused(Code.CONFLICT, pool.submit, key="k", name="different")


def test_overload_is_refused_with_a_reason_and_leaves_room_for_others():
    pool = Pool(max_queued=100_000)
    array = pool.submit(array=75_000)
    pool.core.control.hold("ada", array)
    assert "limit is 75,000" in refused(Code.OVERLOADED, pool.submit)
    pool.submit("bob", array=25_000)
    assert "limit is 100,000" in refused(Code.OVERLOADED, pool.submit, "bob")
    assert pool.flush() == []


@pytest.mark.parametrize(
    ("spec", "limit"),
    [
        ({"memory": 9 * GIB}, "more than 8"),
        ({"cores": 5}, "more than 4"),
        ({"labels": ("gpu",)}, "label gpu"),
        ({"architecture": "arm64"}, "architecture arm64"),
        ({"runtime": "vm"}, "runtime vm"),
    ],
)
def test_more_than_any_host_offers_is_refused_even_while_the_hosts_are_off(pool, spec, limit):
    pool.restart()
    assert limit in refused(Code.INVALID, pool.submit, **spec)


@pytest.mark.parametrize(
    "spec",
    [
        {"command": ()},
        {"command": ("a\0",)},
        {"array": 0},
        {"array": 10**7},
        {"memory": 0},
        {"cores": 0},
        {"cores": 1 << 70},
        {"retries": -1},
        {"time_limit": float("nan")},
        {"checkpoint_every": 0},
        {"results": ("../x",)},
        {"results": ("/x",)},
        {"env": {"A=": ""}},
        {"env": {"TIDEPOOL_JOB": "1"}},
        {"checkpoint_signal": "SIGKILL"},
        {"name": "\x1b[2J"},
        {"name": "\ud800"},
        {"inputs": Bundle("../x", 1)},
    ],
)
def test_a_bad_spec_changes_nothing(pool, spec):
    request = SubmitRequest(replace(JobSpec(("work",)), **spec))
    refused(Code.INVALID, pool.core.admission.submit, "ada", request)
    assert pool.flush() == []


@pytest.mark.parametrize("variable", ["TIDEPOOL_OWN_85", "TIDEPOOL_UNBUFFERED"])
def test_env_may_set_the_variables_that_a_job_gives_to_the_pool(pool, variable):
    assert pool.submit(env={variable: "1"})


def test_an_array_is_one_record_until_its_jobs_start(pool):
    keys = set(pool.ledger)
    array = pool.submit(array=1_000_000)
    assert set(pool.ledger) - keys == {"counter/submission", f"submission/{array}"}
    assert pool.open("north", 2) == [f"{array}.0", f"{array}.1"]


def test_a_newcomer_behind_a_long_queue_gets_the_next_slot(pool):
    pool.submit(array=100_000)
    pool.open("north", 5)
    job = pool.submit("bob")
    assert pool.open("north", 1) == [job]


def test_slots_follow_shares(pool):
    pool.core.accounts.set_user(UserRequest("bob", shares=3))
    pool.report("north", *NORTH, offer=WIDE)
    pool.submit(array=1000)
    pool.submit("bob", array=1000)
    assert Counter(pool.record(job).user for job in pool.open("north", 100)) == {"ada": 25, "bob": 75}


def test_users_take_turns_at_a_single_slot(pool):
    pool.submit(array=9)
    pool.submit("bob", array=9)
    turns = []
    for _ in range(4):
        [job] = pool.open("north", 1)
        turns.append(pool.record(job).user)
        pool.claim(job, "north-a1")
        pool.end(job)
    assert turns == ["ada", "bob", "ada", "bob"]


def test_a_job_that_fits_nowhere_blocks_nothing_and_starts_when_its_host_returns(pool):
    rare = replace(OFFER, labels=("gpu",))
    pool.report("north", "north-a1", offer=rare, state=HostState.AWAY)
    picky, plain = pool.submit(labels=("gpu",), array=5), pool.submit()
    assert pool.open("north", 5) == [plain]
    assert "1 away, 11 unsuitable" in pool.status(picky).reason
    pool.report("north", "north-a1", offer=rare)
    assert pool.dispatched() == [f"{picky}.0"], "one suitable slot takes one job"


def test_a_load_that_has_not_seen_the_dispatches_opens_nothing_more(pool):
    pool.submit(array=9)
    assert len(pool.open("north", 3)) == 3
    pool.say("north", site.Load(3, 0, 0, {}), site.Load(2, 1, 0, {}))
    assert pool.dispatched() == []


def test_jobs_go_to_the_least_busy_campus_unless_its_links_are_full(pool):
    pool.open("north", 2)
    pool.open("south", 6)
    assert pool.record(pool.submit()).campus == "south"
    pool.open("south", 5, link_use={"south": 1.0})
    assert pool.record(pool.submit()).campus == "north"


def test_waiting_restores_get_first_refusal_of_every_opening_but_cannot_block_for_ever(pool):
    array = pool.submit(array=9)
    pool.open("south", 0, restores=1)
    assert pool.open("north", 1) == []
    assert "behind 1 restore" in pool.status(array).reason
    pool.wait(3)
    assert pool.dispatched() == []
    assert pool.open("north", 2) == []
    pool.wait(3)
    assert len(pool.dispatched()) == 1, "only the opening that stood free all along"
    assert len(pool.open("south", 0)) == 1


def test_a_job_that_is_handed_back_keeps_its_turn_and_does_not_bounce(pool):
    array = pool.submit(array=9)
    [job] = pool.open("north", 1)
    assert not pool.change(job, site.HandBack())
    assert pool.open("north", 1) == []
    pool.wait(1)
    assert pool.dispatched() == [job] == [f"{array}.0"]


def test_the_reason_for_a_wait_follows_its_cause(pool):
    pool.report("north", *NORTH, slots=0)
    pool.report("south", *SOUTH, state=HostState.RECLAIMED)
    job = pool.submit()
    assert pool.status(job).reason == "waiting for a free slot (12 hosts: 6 busy, 6 reclaimed)"
    pool.report("north", *NORTH, state=HostState.AWAY)
    assert pool.status(job).reason == "waiting for a suitable host (12 hosts: 6 away, 6 reclaimed)"
    pool.disconnect("north")
    pool.disconnect("south")
    assert pool.status(job).reason.startswith("waiting for a site controller")


def test_drained_hosts_are_not_called_busy(pool):
    pool.report("north", *NORTH)
    pool.report("south", *SOUTH, slots=0)
    for host in NORTH:
        pool.core.drainer.set(host, True)
    job = pool.submit()
    assert pool.status(job).reason == "waiting for a free slot (12 hosts: 6 busy, 6 drained)"
    for host in SOUTH:
        pool.core.drainer.set(host, True)
    assert pool.status(job).reason == "waiting for a suitable host that is not drained (12 hosts: 12 drained)"
    pool.core.drainer.set(SOUTH[0], False)
    assert pool.status(job).reason == "waiting for a free slot (12 hosts: 1 busy, 11 drained)"


def offer_everywhere(pool, features, **more):
    for host in (*NORTH, *SOUTH):
        pool.report(host.partition("-")[0], host, offer=replace(OFFER, features=tuple(features), **more))


def test_hosts_whose_snapshots_fail_take_only_jobs_that_save_at_exit(pool):
    offer_everywhere(pool, set(FEATURES) - {SNAPSHOTS})
    assert "no host can take snapshots" in refused(Code.INVALID, pool.submit)
    assert pool.status(pool.submit(checkpoint="exit")).checkpoint == "exit"


def test_status_says_how_much_work_is_at_risk(pool):
    job = pool.running()
    pool.wait(600)
    assert "nothing is saved" in pool.status(job).reason
    assert pool.status(job).at_risk_seconds == 600
    pool.save(job)
    pool.wait(5)
    assert (pool.status(job).warning, pool.status(job).at_risk_seconds) == ("", 5)


def test_only_the_tasks_that_have_records_are_gone_through(pool):
    array = pool.submit(array=1_000_000)
    started = pool.open("north", 2)
    pool.core.control.cancel("ada", array)
    assert [record.id for record in pool.core.reports.recorded_tasks("ada", array)] == started


def test_a_campus_is_sent_no_more_jobs_at_once_than_it_can_place_between_two_beats():
    pool = Pool()
    pool.report(
        "north",
        "north-a1",
        offer=Offer(500, Resources(4000 * GIB, 9000 * GIB, 500), "x86_64", features=(CHECKPOINT, SNAPSHOTS)),
    )
    pool.submit(array=250)
    for sent in (100, 100, 50):
        pool.say("north", Load(400, pool.seen["north"], 0, {}))
        pool.wait(1)
        assert len(pool.dispatched()) == sent


def test_hosts_are_told_that_files_means_snapshots_and_old_ones_get_no_job_that_saves_at_exit(pool):
    offer_everywhere(pool, set(FEATURES) - {"saves_at_exit"})
    assert "knows `saves_at_exit`" in refused(Code.INVALID, lambda: pool.submit(checkpoint="exit"))
    job = pool.submit(checkpoint="files")
    assert pool.status(job).checkpoint == "snapshot"
    pool.say("north", site.Load(1, 0, 0, {}))
    assert {news.spec.checkpoint for _, news in pool.take_mail(site.JobNews) if news.spec} == {"snapshot"}


def test_what_a_host_lacked_before_its_upgrade_rules_no_job_out(pool):
    offer_everywhere(pool, set(), version="")
    assert pool.status(pool.submit()).state == "queued"


@pytest.mark.parametrize(("jobs", "waits"), [(900, True), (1300, False)])
def test_a_quick_campus_is_not_filled_while_a_slow_one_places_its_jobs(jobs, waits):
    pool = Pool()
    pool.checking, offer = False, replace(OFFER, slots=100, total=Resources(1000 * GIB, 5000 * GIB, 400))
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}{n}" for lab in "abc" for n in "12"), offer=offer)
        pool.open(campus, 600)
    pool.submit(array=jobs)

    def taken_by_south():
        for _ in range(10):
            for campus, news in pool.take_mail(site.JobNews):
                if campus == "south" and news.dispatched:
                    assert not pool.claim(news.record.id, "south-a1")
            pool.say("south", site.Load(600 - pool.seen["south"], pool.seen["south"], 0, {}))
        return pool.seen["south"]

    assert taken_by_south() < 200 if waits else taken_by_south() == 600
    assert pool.seen["north"] == MOST_UNSEEN
    pool.wait(PATIENCE_SECONDS - 1)
    pool.say("north", site.Load(599, 1, 0, {}))
    pool.wait(1)
    assert taken_by_south() == (ROOMY * 600 if waits else 600)
    pool.wait(PATIENCE_SECONDS)
    assert taken_by_south() == 600
