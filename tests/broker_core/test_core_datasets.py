"""Datasets, origins, and charging an upload for what is new."""

import random

from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tests.broker_core.test_core_lost_writes import give_up, merge
from tidepool.model.data import AllowedOrigin, DatasetRequest
from tidepool.model.errors import Code
from tidepool.model.spec import FEATURES, Bundle
from tidepool.model.views import RerunRequest, UserRequest

MB = 1 << 20
ONE, TWO = (Bundle(digit * 64, 10 * MB) for digit in "12")


def put(pool, user, name, bundle, **settings):
    storage = pool.core.storage
    storage.finish_inputs(user, bundle.digest, storage.open_inputs(user, bundle))
    try:
        return pool.core.datasets.put(user, name, DatasetRequest(bundle, **settings))
    finally:
        pool.flush()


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
    assert [each.name for each in core.datasets.visible_to("bob").datasets] == ["ref"]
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
    views = pool.core.datasets.visible_to("ada").datasets
    assert [(each.name[:4], each.bundle, each.is_lost) for each in views] == [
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
