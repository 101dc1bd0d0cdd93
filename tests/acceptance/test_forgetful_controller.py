"""A controller that has lost its list of cancellations cannot vouch for a restored ledger."""

import shutil
from contextlib import suppress

import pytest

from tests.acceptance.test_after_a_restore import BROKER, SITE, back_up, has_heard_of
from tidepool.client import Client, JobSpec
from tidepool.host.servers.memory import Memory
from tidepool.model.errors import TidepoolError
from tidepool.site.stamp_file import StampFile


@pytest.mark.parametrize("loss", ["rot", "one file", "its disk"])
def test_no_stamp_vouches_for_a_controller_that_lost_its_revocations(up, loss):
    world = up()
    (ada := world.folder / "ada.toml").write_text(world.run("token", "user", "ada").stdout)
    data = world.node(SITE) / "data"
    with Client(ada) as client:  # the administrator's client must hear nothing of it
        job = client.submit(JobSpec(("sleep", "600")))
        back_up(world)
        client.cancel(job)
        world.until(lambda: has_heard_of(world, job))
        client.wait(client.submit(JobSpec(("true",))))
        latest = world.until(lambda: StampFile(data).stored)
        client.wait(client.submit(JobSpec(("true",))))

    def has_a_late_stamp(host):
        stamp = Memory(world.node(host) / "data/known.json").known.stamp
        return stamp and stamp.sequence >= latest.sequence

    host = world.until(lambda: next(filter(has_a_late_stamp, world.hosts), None))

    world.pool.kill(BROKER, SITE, *world.hosts)
    if loss == "its disk":
        shutil.rmtree(data)
    elif loss == "one file":
        (data / "withdrawals.json").unlink()
    else:
        (data / "withdrawals.json").write_text("rot")
    before = len(world.log(host))
    world.pool.start(SITE, host)
    world.until(lambda: "does not serve" in world.log(host)[before:])
    shutil.rmtree(world.node(BROKER))
    world.run("backup", "restore", world.folder / "backup", world.node(BROKER))
    world.pool.start(BROKER, *(each for each in world.hosts if each != host))

    def verdict():
        if "No controller knows of them all" in world.run("brokers", check=False).stdout:
            return "in doubt"
        with suppress(TidepoolError), Client(ada, patience=0) as client:
            return client.status(job).state

    assert world.until(verdict) == "in doubt"
    world.run("broker", "recover", world.node(BROKER))
    with Client(ada) as client:
        assert client.status(job).state == "held"
