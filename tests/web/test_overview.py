import msgspec
import pytest

from tests.broker_core.harness import Pool
from tests.web.seeded import Seeded
from tidepool.broker.core.placement.survey import FRESH_SECONDS, MAX_RISKS, MUCH_WORK_SECONDS
from tidepool.model.fleet import HostState
from tidepool.model.overview import Protection, Share
from tidepool.model.views import UserRequest


@pytest.fixture
def core():
    return Pool()


def look(pool, user="ada"):
    pool.wait(FRESH_SECONDS)
    return pool.core.surveyor.overview(user, for_admin=pool.core.accounts.get(user).admin)


def marks(overview):
    return {lab.name: lab.hosts for lab in overview.labs if lab.campus == "north"}


def test_each_host_has_a_letter_for_its_state(core):
    core.report("north", "north-a2", slots=0)
    core.report("north", "north-b1", state=HostState.RECLAIMED)
    core.report("north", "north-b2", state=HostState.BENCHED)
    core.report("north", "north-c1", state=HostState.AWAY)
    core.core.members.revoke("north-c2")
    assert marks(look(core)) == {"north-a": "FJ", "north-b": "OB", "north-c": "AR"}
    core.disconnect("north")
    core.disconnect("south")  # whose controller would serve both
    assert marks(look(core)) == {"north-a": "SS", "north-b": "SS", "north-c": "AR"}


def test_protection_follows_the_holders_that_are_in_touch(core):
    def protections():
        overview = look(core)
        counted = [protection for protection, jobs in overview.exposure.jobs.items() if jobs]
        return counted, [risk.protection for risk in overview.risks]

    job = core.running()
    assert protections() == ([Protection.UNSAVED], [Protection.UNSAVED])
    assert not core.save(job, ("north-b1", "north-b2", "north-c1"))
    assert protections() == ([Protection.TWO_LABS], [])
    core.report("north", "north-c1", state=HostState.AWAY)
    assert protections() == ([Protection.ONE_LAB], [Protection.ONE_LAB])
    core.report("north", "north-b1", "north-b2", state=HostState.SILENT)
    assert protections() == ([Protection.NO_LAB], [Protection.NO_LAB])


def test_work_at_risk_agrees_with_status_through_a_save_and_a_restore(core):
    job = core.running()
    for step in (lambda: "", lambda: core.save(job), lambda: core.claim(job, "north-b1")):
        assert not step()
        core.wait(100)
        exposure = look(core).exposure
        assert exposure.at_risk_seconds == core.status(job).at_risk_seconds == 100 + FRESH_SECONDS


def test_an_old_checkpoint_is_a_greater_risk_than_a_new_job(core):
    old = core.running()
    assert not core.save(old)
    core.wait(MUCH_WORK_SECONDS)
    new = core.running("north-a2")
    assert [risk.job for risk in look(core).risks] == [old, new]


def test_a_user_is_told_only_totals_of_the_others(core):
    core.core.accounts.set_user(UserRequest("root", admin=True))
    core.running(user="bob", name="secret-project")
    core.submit("ada", array=3)
    seen = look(core, "ada")
    assert (seen.shares, seen.active_users, seen.active_slots) == (
        (Share("ada", 1, 0, 3, fair_part=0.5),),
        2,
        1,
    )
    assert b"bob" not in msgspec.json.encode(seen)
    assert b"secret" not in msgspec.json.encode(seen)
    seen = look(core, "root")
    assert [share.user for share in seen.shares] == ["bob", "ada"]
    assert [risk.name for risk in seen.risks] == ["secret-project"]


def test_watchers_share_one_survey_until_it_is_stale(core):
    first = core.core.surveyor.survey()
    core.wait(FRESH_SECONDS / 2)
    assert core.core.surveyor.survey() is first
    core.wait(FRESH_SECONDS / 2)
    assert core.core.surveyor.survey() is not first


def test_four_thousand_hosts_fit_in_one_small_answer():
    overview = look(Seeded(("a", "b", "c", "d"), labs=25, hosts=40), "admin")
    assert sum(len(lab.hosts) for lab in overview.labs) == 4000
    assert len(overview.risks) == MAX_RISKS
    assert len(msgspec.json.encode(overview)) < 20_000
