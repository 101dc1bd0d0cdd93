"""A restored job waits for the hosts that have its latest save."""

import shutil

import pytest

from tests.acceptance.twins import both_ways
from tests.server.conftest import use_new_admin_token
from tidepool.host.servers.memory import Memory
from tidepool.site.saves_file import SavesFile


@pytest.mark.parametrize("controller", ["kept running", "restarted", "wiped"])
@both_ways
def test_a_job_does_not_go_on_from_an_older_state_while_its_holders_are_off(up, tmp_path, controller):
    # Without a second controller to vouch for cancellations, every job would be held for that reason.
    two_campuses = ["", "", '[[campus]]\nname = "campus2"', "", "", ""]
    world, broker = up(labs=two_campuses if controller == "wiped" else 4), "broker1"
    world.run("drain", *world.hosts)
    job = world.record()
    world.run("backup", "take", world.node(broker), tmp_path / "backup")
    world.run("undrain", *world.hosts)
    world.next_save(job)
    site = f"{world.status(job).campus}-site"
    world.run("hold", job)
    latest = world.status(job)
    holders = [each.host for each in latest.holders]
    world.until(lambda: SavesFile(world.node(site) / "data").stored)
    stopped = [site] * (controller != "kept running")
    world.pool.kill(broker, *holders, *stopped)
    if controller == "wiped":
        world.pool.wipe(site)
    shutil.rmtree(world.node(broker))
    world.run("backup", "restore", tmp_path / "backup", world.node(broker))
    use_new_admin_token(world.pool)
    world.pool.start(broker, *stopped)
    world.run("brokers", "--wait")
    world.run("undrain", *world.hosts)
    waiting = world.status(job, lambda view: view.state in ("stranded", "held", "running"))
    assert waiting.state == ("held" if stopped else "stranded")
    assert waiting.saved_checkpoint or controller == "wiped"
    world.pool.start(*holders)
    world.status(job, lambda view: view.saved_checkpoint > latest.saved_checkpoint)
    assert world.instances(job)[-1].resumed_from >= latest.saved_checkpoint


def test_a_job_that_had_ended_does_not_go_on_from_an_old_copy_though_its_controller_is_wiped(up, tmp_path):
    world, broker = up(labs=["", "", "", "", '[[campus]]\nname = "campus2"', ""]), "broker1"
    world.run("drain", *world.hosts)
    job = world.run("submit", "--campus=campus1", "--checkpoint-every=1s", "--", "sleep", "15").stdout.strip()
    world.run("backup", "take", world.node(broker), tmp_path / "backup")
    world.run("undrain", *world.hosts)
    off = world.status(job, lambda view: view.holders).holders[0].host
    known = world.node(off) / "data/known.json"
    world.until(lambda: job in Memory(known).known.saves)
    world.pool.kill(off)
    world.status(job, lambda view: view.state == "succeeded")
    world.until(lambda: any(Memory(world.node(each) / "data/known.json").known.ends for each in world.hosts))
    world.pool.kill(broker, "campus1-site")
    world.pool.wipe("campus1-site")
    shutil.rmtree(world.node(broker))
    world.run("backup", "restore", tmp_path / "backup", world.node(broker))
    use_new_admin_token(world.pool)
    world.pool.start(broker, "campus1-site", off)
    world.run("brokers", "--wait")
    world.run("undrain", *world.hosts)
    view = world.status(job, lambda view: view.may_lack_end or view.state in ("running", "succeeded"))
    assert view.state == "held" and "has ended since" in view.reason
