"""Jobs that are bound to campuses, as the broker admits them and holds controllers to it (rule 16)."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, SIGNER, Pool, refused
from tidepool.broker.vault.questions import ReadInputs
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.fleet import HostInfo, HostState, Peer, Room
from tidepool.model.host_messages import Holding, Prepare, Transfer
from tidepool.model.job import Checkpoint
from tidepool.model.spec import FEATURES, Bundle, Excerpt, JobSpec
from tidepool.model.views import Member, RerunRequest, Role

NEW = replace(OFFER, features=FEATURES)
NORTH, SOUTH = ("north",), ("south",)


@pytest.fixture
def pool():
    pool = Pool()
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}{n}" for lab in "abc" for n in "12"), offer=NEW)
    return pool


def campuses_of(pool, job):
    return pool.status(job).campuses


def test_it_waits_for_its_own_campus_beside_free_slots_elsewhere(pool):
    job = pool.submit(campuses=NORTH)
    assert pool.open("south", 6) == []
    assert "6 outside its campuses" in pool.status(job).reason
    assert pool.open("north", 1) == [job]


def test_what_a_host_says_of_its_campus_counts_for_nothing(pool):
    job = pool.running(campuses=NORTH)
    offer = replace(NEW, labels=("north",))
    line = HostInfo("south-a1", "north", "north-a", HostState.READY, offer=offer, room=Room(1, NEW.total))
    for campus in ("north", "south"):
        pool.say(campus, site.Directory((line,)))
    assert "outside the job's campuses" in pool.claim(job, "south-a1")


@pytest.mark.parametrize(("campuses", "is_passed"), [(NORTH, False), (NORTH + SOUTH, True), ((), True)])
def test_no_controller_can_give_its_bytes_to_another_campus(pool, campuses, is_passed):
    inputs = Bundle("a" * 64, 10)
    pool.core.storage.finish_inputs("ada", inputs.digest, pool.core.storage.open_inputs("ada", inputs))
    job = pool.running(campuses=campuses, inputs=inputs)
    ends = Peer("north-a1", None), Peer("south-a1", None)
    orders = (
        Transfer(job, "t", Checkpoint(1, 1, "root"), *ends, 1, 1),
        Prepare(job, pool.record(job), JobSpec(("work",))),
    )
    pool.mail.clear()
    pool.say("north", *(site.Tell("south-a1", each) for each in orders), site.Invite("south-a1", job))
    assert len(pool.take_mail(site.Tell)) == 2 * is_passed
    if is_passed:
        assert ReadInputs("south-a1", job).put_to(pool.core).grant.bundle == inputs
    else:
        refused(Code.FORBIDDEN, ReadInputs("south-a1", job).put_to, pool.core)


def test_it_is_refused_with_the_reason(pool):
    assert "called nroth. The pool has north, south" in refused(
        Code.INVALID, pool.submit, campuses=("nroth",)
    )
    for number in "12":
        pool.core.members.add(Member(f"west-a{number}", Role.HOST, "west", "west-a"))
    assert "leaves only the lab west-a" in refused(Code.INVALID, pool.submit, campuses=("west",))
    pool.submit(campuses=("west", "south"))
    pool.report("south", "south-a1", offer=replace(NEW, labels=("gpu",)))
    message = refused(Code.INVALID, pool.submit, campuses=NORTH, labels=("gpu",))
    assert "on north: no host has the label gpu" in message
    for host in ("b1", "b2", "c1", "c2"):
        pool.core.members.revoke(f"north-{host}")
    assert "leaves only the lab north-a" in refused(Code.INVALID, pool.submit, campuses=NORTH)


def test_a_job_that_reads_restricted_results_is_bound_by_them(pool):
    parent, far = pool.submit(campuses=NORTH), pool.submit(campuses=SOUTH)
    child = pool.submit(job_data=(parent,), key="child")
    grandchild = pool.submit(excerpts=(Excerpt("x", job=child),), campuses=SOUTH + NORTH, key="grandchild")
    assert campuses_of(pool, child) == campuses_of(pool, grandchild) == NORTH
    assert campuses_of(pool, pool.submit(after=(parent,))) == ()
    assert pool.submit(job_data=(parent,), key="child") == child
    refused(Code.CONFLICT, pool.submit, job_data=(parent,), campuses=SOUTH, key="child")
    assert "must stay on north" in refused(Code.INVALID, pool.submit, job_data=(child,), campuses=SOUTH)
    refused(Code.INVALID, pool.submit, job_data=(parent, far))


def test_a_rerun_keeps_its_campuses_and_cannot_bring_in_more_restricted_results(pool):
    secret, public = pool.running(campuses=NORTH), pool.running(host="north-a2")
    for job in (secret, public):
        assert not pool.end(job, code=1, results=SIGNER.results(job, Bundle("f" * 64, 1)))
    rerun = pool.core.admission.rerun
    assert campuses_of(pool, rerun("ada", secret, RerunRequest()).id) == NORTH
    mended = RerunRequest(excerpts=(Excerpt("x", job=secret),))
    assert "Submit a new job" in refused(Code.INVALID, rerun, "ada", public, mended)


def test_a_host_elsewhere_gains_nothing_by_claiming_a_copy(pool):
    inputs = Bundle("a" * 64, 10)
    pool.core.storage.finish_inputs("ada", inputs.digest, pool.core.storage.open_inputs("ada", inputs))
    job = pool.running(campuses=NORTH, inputs=inputs)
    assert not pool.save(job)
    saved = pool.record(job).checkpoint
    pool.mail.clear()
    pool.say("south", site.Heard("south-a1", Holding(job, "run", 1, copies=(saved,))))
    assert not pool.mail
    pool.change(job, site.SetHolders(saved, ("north-b1", "south-a1")))  # as by a controller that believed it
    refused(Code.FORBIDDEN, ReadInputs("south-a1", job).put_to, pool.core)
