"""A restore of the wrong backup can be followed by one of the right backup."""

import json
import shutil

from tests.acceptance.test_after_a_restore import BROKER, back_up, refusal, restore
from tests.server.conftest import use_new_admin_token


def test_a_job_that_the_first_backup_lacked_resumes_after_the_second(up):
    world = up()
    backup, early, late = (world.folder / name for name in ("backup", "early", "late"))
    back_up(world)
    shutil.copytree(backup, early)
    job = world.record()
    world.saved(job)
    back_up(world)
    before = world.next_save(job)
    backup.rename(late)
    early.rename(backup)
    restore(world)
    world.until(lambda: not world.job_processes(before.host))
    world.run("wait", world.submit("--array", "3", "--", "sleep", "2"))
    shutil.rmtree(backup)
    late.rename(backup)
    restore(world)
    world.until(lambda: "has lost writes" in refusal(world.pool.client_file))
    world.run("broker", "recover", world.node(BROKER))

    def is_heard():  # with the token that the recovery issues, as the manual's third step asks
        use_new_admin_token(world.pool)
        return not refusal(world.pool.client_file)

    world.until(is_heard)

    def has_resumed():
        world.run("release", job, check=False)
        return any(map(world.job_processes, world.hosts))

    world.until(has_resumed)
    instances = json.loads(world.run("history", job, "--json").stdout)["instances"]
    assert instances[-1]["resumed_from"] >= before.saved_checkpoint
