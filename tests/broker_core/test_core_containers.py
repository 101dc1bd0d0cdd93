"""The pool's default container."""

from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tests.vm.test_vm_admission import IMAGE, OTHER_IMAGE, upload
from tidepool.model.errors import Code
from tidepool.model.spec import FEATURES


def test_the_default_outlives_a_leader_and_is_kept_while_any_job_has_it():
    pool = Pool()
    pool.report("north", "north-a1", offer=replace(OFFER, features=FEATURES))
    number = upload(pool, "bob", IMAGE)
    pool.core.storage.set_default_container("bob", IMAGE)
    pool.flush()
    pool.restart()
    pool.wait(7200)
    storage, job = pool.core.storage, pool.submit()
    assert pool.core.reports.spec("ada", job).container == IMAGE
    upload(pool, "bob", OTHER_IMAGE)
    refused(Code.INVALID, pool.submit, container=OTHER_IMAGE)
    storage.set_default_container("bob", None)
    pool.wait(7200)
    assert not storage.inputs_dropped("bob", IMAGE.digest, number)
    assert storage.used("ada") == 0
    pool.core.control.cancel("ada", job)
    pool.core.control.remove("ada", job)
    assert storage.inputs_dropped("bob", IMAGE.digest, number)
