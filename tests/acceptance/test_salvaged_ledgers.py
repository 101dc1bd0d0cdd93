"""`--salvage` reads the old ledger, which knows what no controller does."""

import pytest

from tests.acceptance.test_after_a_restore import BROKER, SITE, back_up
from tests.acceptance.test_restored_checkpoints import count
from tests.server.conftest import use_new_admin_token


@pytest.mark.parametrize("brokers", [1, 3])
def test_an_end_and_a_revocation_come_back_though_the_controller_has_neither(up, brokers):
    world, names = up(f"--brokers={brokers}"), [f"broker{n + 1}" for n in range(brokers)]
    world.run("token", "user", "bob")
    world.saved(job := count(world))
    back_up(world)
    world.next_save(job)
    world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    ended = world.status(job, lambda view: view.is_over)
    printed = world.run("logs", job).stdout
    world.pool.kill(SITE)
    world.run("revoke", "--user", "bob")
    world.pool.kill(*names)
    flags = [f"--salvage={world.node(name).rename(world.folder / name)}" for name in names]
    assert not world.run("backup", "restore", world.folder / "backup", world.node(BROKER), *flags).stderr
    for name in names[1:]:
        (world.folder / name).rename(world.node(name))
    use_new_admin_token(world.pool)
    world.pool.start(BROKER, SITE)
    world.run("brokers", "--wait", "--timeout", "60s")
    now = world.status(job)
    assert (now.state, now.saved_checkpoint) == ("held", ended.saved_checkpoint) and "ended" in now.reason
    assert world.run("logs", job).stdout == printed
    assert world.run("logs", job, "--stderr").stdout == "failing\n"
    assert "bob" not in world.run("token", "list").stdout
