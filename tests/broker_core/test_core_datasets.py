"""Datasets, origins, and charging an upload for what is new."""

import random

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tests.broker_core.test_core_lost_writes import give_up, merge
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import AskVerdicts
from tidepool.client import contents
from tidepool.client.client import _submission_of
from tidepool.model.data import AllowedOrigin, DatasetRequest
from tidepool.model.errors import Code
from tidepool.model.site_messages import SiteHello
from tidepool.model.spec import FEATURES, Bundle, JobSpec
from tidepool.model.views import RerunRequest, UserRequest

MB = 1 << 20
ONE, TWO = (Bundle(digit * 64, 10 * MB) for digit in "12")


def put(pool, user, name, bundle, **settings):
    storage = pool.core.storage
    storage.finish_inputs(user, bundle.digest, storage.open_inputs(user, replace(bundle, dataset=None)))
    try:
        return pool.core.datasets.put(pool.core.accounts.get(user), name, DatasetRequest(bundle, **settings))
    finally:
        pool.flush()


def listed(pool, user):
    return pool.core.datasets.visible_to(pool.core.accounts.get(user)).datasets


def campuses_of(pool, user, bundle, **spec):
    return pool.core.reports.spec(user, pool.submit(user, data={"it": bundle}, **spec)).campuses


def colleagues():
    pool = Pool()
    for campus in ("north", "south"):
        pool.report(campus, f"{campus}-a1", offer=replace(OFFER, features=FEATURES))
    for user, group in (("ada", "Lab"), ("bob", "Lab"), ("eve", "Other")):
        pool.core.accounts.set_user(UserRequest(user, group=group))
    return pool


def test_a_group_reads_a_dataset_at_its_owners_cost_and_jobs_outlast_its_removal():
    pool = colleagues()
    put(pool, "ada", "ref", ONE, group="lab", campuses=("north",))
    put(pool, "ada", "own", TWO)
    pool.wait(4000)
    core = pool.core
    assert [each.name for each in listed(pool, "bob")] == ["ref"]
    refused(Code.NOT_FOUND, core.datasets.get, "eve", "ref")
    assert "Upload" in refused(Code.INVALID, pool.submit, "eve", data={"ref": ONE})
    assert "Upload" in refused(Code.INVALID, pool.submit, "bob", data={"own": TWO})
    assert "stay on north" in refused(
        Code.INVALID, pool.submit, "bob", data={"ref": ONE}, campuses=("south",)
    )
    refused(Code.FORBIDDEN, core.datasets.remove, "bob", "ref")
    refused(Code.FORBIDDEN, put, pool, "eve", "ref", TWO, group="Lab")
    refused(Code.CONFLICT, put, pool, "bob", "ref", TWO, group="Lab")
    job = pool.submit("bob", data={"ref": ONE})
    assert core.reports.spec("bob", job).campuses == ("north",)
    assert [core.storage.used(each) for each in ("ada", "bob", "eve")] == [20 * MB, 0, 0]
    for name in ("ref", "own"):
        core.datasets.remove("ada", name)
    core.control.cancel("bob", job)
    rerun = core.admission.rerun("bob", job, RerunRequest()).id
    core.control.remove("bob", job)
    assert core.storage.used("ada") == 10 * MB
    core.control.cancel("bob", rerun)
    core.control.remove("bob", rerun)
    pool.flush()
    assert core.storage.used("ada") == 0


@pytest.mark.parametrize("user", ["ada", "bob"])
@pytest.mark.parametrize("is_named", [True, False], ids=["named", "as 0.6.0 sends it"])
@pytest.mark.parametrize("fate", ["replaced", "removed"])
def test_a_former_dataset_stays_bound_and_readable_to_those_who_have_it(user, is_named, fate):
    pool = colleagues()
    named = put(pool, "ada", "ref", ONE, group="lab", campuses=("north",)).bundle
    pool.submit(user, data={"it": (bundle := named if is_named else ONE)})
    if fate == "replaced":
        put(pool, "ada", "ref", TWO, group="lab")
    else:
        pool.core.datasets.remove("ada", "ref")
    pool.flush()
    for _ in range(2):
        assert campuses_of(pool, user, bundle) == ("north",)
        pool.restart()
    pool.core.accounts.set_user(UserRequest("eve", group="Lab"))
    refused(Code.INVALID, pool.submit, "eve", data={"it": bundle})


def test_a_former_dataset_goes_with_its_files_and_its_name_then_gives_nothing():
    pool = colleagues()
    named = put(pool, "ada", "ref", ONE, campuses=("north",)).bundle
    pool.core.datasets.remove("ada", "ref")
    put(pool, "ada", "other", ONE)
    assert not any(key.startswith("former-dataset/") for key in pool.ledger)
    assert "ref has been replaced or removed" in refused(Code.INVALID, pool.submit, data={"it": named})


def test_each_name_of_the_same_files_has_its_own_campuses():
    pool = colleagues()
    north = put(pool, "ada", "north", ONE, group="lab", campuses=("north",)).bundle
    south = put(pool, "ada", "south", north, campuses=("south",)).bundle
    assert [campuses_of(pool, "ada", each) for each in (north, south)] == [("north",), ("south",)]
    assert put(pool, "ada", "copy", north).campuses == ("north",)
    refused(Code.INVALID, pool.submit, data={"north": north, "south": south})
    refused(Code.INVALID, pool.submit, "bob", data={"it": south})
    assert campuses_of(pool, "ada", replace(ONE, dataset="")) == ()
    assert campuses_of(pool, "ada", ONE, campuses=("south",)) == ("south",)
    pool.core.storage.finish_inputs("bob", ONE.digest, pool.core.storage.open_inputs("bob", ONE))
    assert [campuses_of(pool, "bob", each) for each in (ONE, north)] == [(), ("north",)]


def test_an_administrators_rights_over_datasets_are_her_tokens():
    pool = colleagues()
    put(pool, "ada", "private", ONE)
    pool.core.accounts.set_user(UserRequest("eve", admin=True))
    demoted = replace(pool.core.accounts.get("eve"), admin=False)
    assert listed(pool, "eve") and not pool.core.datasets.visible_to(demoted).datasets
    refused(Code.FORBIDDEN, pool.core.datasets.put, demoted, "planted", DatasetRequest(TWO, "Lab"))


def test_a_binding_that_came_after_the_backup_comes_back_from_a_controller():
    pool = colleagues()
    put(pool, "ada", "patients", ONE, group="Lab")
    backup = list(pool.ledger.items())
    put(pool, "ada", "patients", ONE, campuses=("north",))
    stamp, kept = pool.core.stamp(), tuple(pool.core._outbox.revocations.values())
    pool.ledger = dict(_recovered(backup, [], 0))
    pool.restart()
    pool.core.sites.connect("north-site", SiteHello("north:1", stamp, kept))
    pool.flush()
    [view] = listed(pool, "ada")
    assert (view.campuses, view.group, view.is_lost) == (("north",), "", False)


def test_no_user_can_put_datasets_fast_enough_to_fill_the_audit_log(monkeypatch):
    monkeypatch.setattr("tidepool.broker.core.accounts.datasets.PUTS_AT_ONCE", 3)
    pool = colleagues()
    for puts in (3, 1):
        for _ in range(puts):
            put(pool, "eve", "noise", ONE)
        refused(Code.OVERLOADED, put, pool, "eve", "noise", ONE)
        put(pool, "ada", "hers", ONE)
        pool.wait(60)


def test_a_key_tells_datasets_apart_though_their_names_are_not_in_its_contents(monkeypatch):
    monkeypatch.setattr(contents._without_times, "get", {TWO: "9" * 64}.get)
    pool, names = colleagues(), ("north", "south")
    bundles = [ONE, *(put(pool, "ada", each, ONE, campuses=(each,)).bundle for each in names)]
    put(pool, "ada", "in", TWO)
    old, north, south = (
        _submission_of(JobSpec(("work",), inputs=TWO, data={"it": x}), "key") for x in bundles
    )
    assert old.contents == north.contents == south.contents is not None
    pool.core.admission.submit("ada", north)
    refused(Code.CONFLICT, pool.core.admission.submit, "ada", south)


def test_a_key_gives_its_job_though_the_dataset_has_gone():
    pool = colleagues()
    data = {"it": put(pool, "ada", "ref", ONE, group="lab", campuses=("north",)).bundle}
    job = pool.submit("bob", "key", data=data)
    pool.core.datasets.remove("ada", "ref")
    assert pool.submit("bob", "key", data=data) == job
    assert pool.core._jobs.numbered(int(job)).submission.spec_of(0).data == {"it": ONE}


@pytest.mark.parametrize("is_named", [True, False])
def test_a_rerun_heeds_a_later_binding_and_the_group(is_named):
    pool = colleagues()
    named = put(pool, "ada", "ref", ONE, group="lab").bundle
    pool.core.control.cancel("bob", job := pool.submit("bob", data={"it": named if is_named else ONE}))
    pool.core.accounts.set_user(UserRequest("bob", group=""))
    refused(Code.FORBIDDEN, pool.core.admission.rerun, "bob", job, RerunRequest())
    put(pool, "ada", "ref", ONE)
    refused(Code.FORBIDDEN, pool.core.admission.rerun, "bob", job, RerunRequest())
    pool.core.accounts.set_user(UserRequest("bob", group="Lab"))
    pool.core.control.cancel("bob", job := pool.core.admission.rerun("bob", job, RerunRequest()).id)
    put(pool, "ada", "ref", ONE, group="lab", campuses=("north",))
    assert "stay on north" in refused(Code.INVALID, pool.core.admission.rerun, "bob", job, RerunRequest())


def test_a_merge_gives_each_name_its_latest_version_and_keeps_every_binding():
    pool = colleagues()
    for name in ("replaced", "bound", "removed", "both"):
        put(pool, "ada", name, ONE)
    old = pool.ledger.copy()
    put(pool, "ada", "replaced", TWO)
    for name in ("bound", "removed", "both"):
        put(pool, "ada", name, ONE, campuses=("north",))
    pool.core.datasets.remove("ada", "removed")
    lost = give_up(pool, old)
    pool.wait(5)
    put(pool, "ada", "both", ONE, group="Lab")
    for _ in range(2):
        merge(pool, lost)
        assert [
            (each.name, each.bundle.digest, each.group, each.campuses) for each in listed(pool, "ada")
        ] == [
            ("both", ONE.digest, "Lab", ("north",)),
            ("bound", ONE.digest, "", ("north",)),
            ("removed", ONE.digest, "", ("north",)),
            ("replaced", TWO.digest, "", ()),
        ]


def test_a_merge_takes_the_datasets_of_a_restored_pool_and_keeps_a_version_that_it_lacked():
    pool = colleagues()
    for name in ("replaced", "both"):
        put(pool, "ada", name, Bundle("3" * 64, 5))
    backup = list(pool.ledger.items())
    put(pool, "ada", "both", ONE)
    old = pool.ledger
    pool.ledger = {key: value for key, value in _recovered(backup, [], 0) if key != "doubt/pool"}
    pool.restart()
    pool.wait(5)
    for name in ("replaced", "both"):
        put(pool, "ada", name, TWO, campuses=("north",))
    restored, pool.ledger = list(pool.ledger.items()), old
    pool.restart()
    merge(pool, restored)
    assert [(each.name[:5], each.bundle.digest, each.campuses) for each in listed(pool, "ada")] == [
        ("both", TWO.digest, ("north",)),
        ("both-", ONE.digest, ("north",)),
        ("repla", TWO.digest, ("north",)),
    ]


def test_a_merge_brings_back_a_dataset_whose_upload_was_dropped_here():
    pool = colleagues()
    storage = pool.core.storage
    storage.finish_inputs("ada", ONE.digest, number := storage.open_inputs("ada", ONE))
    pool.core.control.cancel("ada", job := pool.submit(data={"it": ONE}))
    pool.flush()
    old = pool.ledger.copy()
    reader = pool.submit(data={"it": put(pool, "ada", "ref", ONE).bundle})
    lost = give_up(pool, old)
    pool.wait(60)
    pool.core.control.remove("ada", job)
    merge(pool, lost)
    assert [each.is_lost for each in listed(pool, "ada")] == [False]
    assert pool.record(reader).state == "queued"
    [verdict] = AskVerdicts((Namespace.of_inputs("ada", ONE.digest, number),)).put_to(pool.core).verdicts
    assert verdict.has_twin and not verdict.gone  # so it is sent to the vaults that deleted it


def test_a_merge_brings_back_new_datasets_but_no_origin_and_nothing_that_was_removed():
    pool = colleagues()
    put(pool, "ada", "removed", Bundle("3" * 64, 5))
    old = pool.ledger.copy()
    pool.core.origins.allow(AllowedOrigin("https://data.example/"))
    put(pool, "ada", "ref", ONE)
    lost = give_up(pool, old)
    put(pool, "ada", "ref", TWO)
    pool.core.datasets.remove("ada", "removed")
    pool.flush()
    for _ in range(2):
        merge(pool, lost)
    views = listed(pool, "ada")
    assert [(each.name[:4], replace(each.bundle, dataset=None), each.is_lost) for each in views] == [
        ("ref", TWO, False),
        ("ref-", ONE, False),
    ]
    assert not pool.core.origins.allows("https://data.example/a/")


def test_uploads_are_never_charged_less_than_their_distinct_parts_take():
    chance, pool = random.Random(7), Pool()
    storage, kept, savings = pool.core.storage, {}, []
    for step in range(150):
        if len(kept) > 1 and chance.random() < 0.45:
            gone = chance.choice(list(kept))
            del kept[gone]
            if chance.random() < 0.5:  # it then stays for a while, uncharged
                storage.pin("ada", gone.digest)
                pool.core.dependencies._jobs.portfolios["ada"].inputs[gone.digest] -= 1
                storage.stop_charging("ada", gone.digest)
            else:
                storage.let_go("ada", gone)
        else:
            parts = set(chance.choice([*kept.values()] or [range(50)])) ^ set(chance.sample(range(60), 2))
            bundle = Bundle(f"{step:064x}", len(parts) * MB)
            bases = storage.possible_bases("ada", bundle)
            shared, base = max(((len(parts & kept[x.bundle]), x.number) for x in bases), default=(0, 0))
            number = storage.open_inputs("ada", bundle, base=base, shared=shared * MB)
            storage.finish_inputs("ada", bundle.digest, number)
            storage.refer("ada", bundle)
            kept[bundle] = parts
        pool.flush()
        assert storage.used("ada") >= len(set().union(*kept.values())) * MB
        savings.append(storage.used("ada") / sum(each.size for each in kept))
    assert savings[-1] < 0.5


@pytest.mark.parametrize("group", ["", "Other"])
@pytest.mark.parametrize("is_removed", [True, False])
def test_a_member_reruns_a_job_whose_dataset_was_put_again_for_others(is_removed, group):
    pool = colleagues()
    job = pool.submit("bob", data={"ref": put(pool, "ada", "ref", ONE, group="Lab").bundle})
    pool.core.control.cancel("bob", job)
    pool.core.datasets.remove("ada", "ref") if is_removed else put(pool, "ada", "ref", TWO)
    pool.core.accounts.set_user(UserRequest("ada", group=group))
    named = put(pool, "ada", "ref", ONE, group=group).bundle
    assert pool.core.admission.rerun("bob", job, RerunRequest()).jobs == 1
    pool.core.accounts.set_user(UserRequest("carol", group="Lab"))
    refused(Code.INVALID, pool.submit, "carol", data={"ref": named})


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize(
    ("before", "later", "after"),
    [
        ((), ("north",), ("north",)),
        (("north",), ("north", "south"), ("north",)),
        (("north",), (), ("north",)),
    ],
)
def test_an_unsharing_and_a_binding_outlast_a_restore_whatever_the_files(is_removed, before, later, after):
    pool = colleagues()
    put(pool, "ada", "patients", ONE, group="Lab", campuses=before)
    backup = list(pool.ledger.items())
    if is_removed:
        pool.core.datasets.remove("ada", "patients")
    put(pool, "ada", "patients", TWO, campuses=later)
    stamp, kept = pool.core.stamp(), tuple(pool.core._outbox.revocations.values())
    pool.ledger = dict(_recovered(backup, [], 0))
    pool.restart()
    pool.core.sites.connect("north-site", SiteHello("north:1", stamp, kept))
    pool.flush()
    assert not listed(pool, "bob") and [each.campuses for each in listed(pool, "ada")] == [after]


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_merge_shares_no_version_more_widely_than_its_owner_last_did(is_removed):
    pool = colleagues()
    pool.flush()
    old = pool.ledger.copy()
    put(pool, "ada", "patients", ONE, group="Lab")
    lost = give_up(pool, old)
    put(pool, "ada", "patients", TWO, campuses=("north",))
    if is_removed:
        pool.core.datasets.remove("ada", "patients")
    pool.flush()
    merge(pool, lost)
    views = listed(pool, "ada")
    assert [(each.group, each.campuses) for each in views] == [("", ("north",))] * (2 - is_removed)


def test_a_dataset_that_is_put_again_stays_bound_until_it_is_removed():
    pool = colleagues()
    put(pool, "ada", "patients", ONE, campuses=("north",))
    assert put(pool, "ada", "patients", TWO).campuses == ("north",)
    assert put(pool, "ada", "patients", TWO, campuses=("south",)).campuses == ("south",)
    pool.core.datasets.remove("ada", "patients")
    assert put(pool, "ada", "patients", ONE).campuses == ()
