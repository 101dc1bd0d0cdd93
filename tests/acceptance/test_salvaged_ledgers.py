"""A restore goes on to the old brokers' ledger, which knows what no controller does."""

import shutil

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
    world.run("wait", later := world.submit("--", "echo", "later"))
    world.pool.kill(SITE)
    world.run("revoke", "--user", "bob")
    world.pool.kill(*names)
    done = world.run("backup", "restore", world.folder / "backup", world.node(BROKER))
    assert "gone on from the backup to the last write" in done.stdout and not done.stderr
    use_new_admin_token(world.pool)
    world.pool.start(BROKER, SITE)
    world.run("brokers", "--wait", "--timeout", "60s")
    now = world.status(job)
    assert (now.state, now.exit_code, now.saved_checkpoint) == ("failed", 3, ended.saved_checkpoint)
    assert world.run("logs", later).stdout == "later\n"
    assert world.run("logs", job).stdout == printed
    assert world.run("logs", job, "--stderr").stdout == "failing\n"
    assert "bob" not in world.run("token", "list").stdout


def test_a_running_job_goes_on_from_the_old_ledgers_last_save_with_all_its_output(up):
    world = up()
    world.saved(job := world.record())
    back_up(world)
    latest = [world.next_save(job).saved_checkpoint for _ in range(2)][-1]
    world.pool.kill(BROKER)
    world.run("backup", "restore", world.folder / "backup", world.node(BROKER))
    use_new_admin_token(world.pool)
    world.pool.start(BROKER)
    world.status(job, lambda view: view.saved_checkpoint > latest + 2)
    assert world.instances(job)[-1].resumed_from >= latest
    world.finish(job)


def test_a_damaged_backup_does_not_stop_the_unattended_ones(up):
    world = up()
    (backups := world.folder / "backups").mkdir()
    world.rotate(world.node(BROKER), backups)
    (backups / "latest/pool").write_bytes(bytes(100))
    assert "was damaged" in world.rotate(world.node(BROKER), backups).stderr
    world.run("backup", "verify", backups / "latest")


def test_an_unattended_backup_leaves_the_broker_its_share_of_the_disk(up):
    world = up()
    world.run("wait", world.submit("--", "echo", "a line"))
    (backups := world.folder / "backups").mkdir()
    refused = world.rotate(world.node(BROKER), backups, free_share=1)
    assert refused.returncode and "must stay free for the broker" in refused.stderr


def test_a_ledger_that_outlives_its_vault_names_the_jobs_whose_files_are_gone(up):
    world = up()
    world.run("wait", early := world.submit("--", "echo", "early"))
    world.saved(runs := count(world))
    printed = world.run("logs", runs).stdout
    back_up(world)
    world.next_save(runs)
    world.run("wait", made := world.submit("--", "sh", "-c", "echo made; echo 42 >answer"))
    (data := world.folder / "data.txt").write_text("an input")
    waits = world.submit("--after", runs, "-i", data, "--", "cat", "data.txt")
    world.pool.kill(BROKER)
    shutil.rmtree(world.node(BROKER) / "data/vault")
    said = world.run("backup", "restore", world.folder / "backup", world.node(BROKER)).stderr
    assert f"results of 1 job: {made}." in said and f"inputs of 1 job: {waits}." in said
    use_new_admin_token(world.pool)
    world.pool.start(BROKER)
    world.run("brokers", "--wait", "--timeout", "60s")
    assert [world.status(job).state for job in (early, made, waits)] == ["succeeded", "failed", "held"]
    assert "lost with the brokers' disks" in world.status(waits).reason
    world.next_save(runs)
    logs = world.run("logs", runs, check=False)
    assert logs.returncode == 1 and logs.stdout.startswith(printed) and "were lost" in logs.stderr
    world.run("wait", again := world.run("rerun", made).stdout.strip())
    world.run("wait", anew := world.submit("-i", data, "--", "cat", "data.txt"))
    assert [world.run("logs", job).stdout for job in (again, anew)] == ["made\n", "an input"]
    world.run("backup", "take", world.node(BROKER), world.folder / "next")


def test_a_folder_that_a_restore_went_without_is_made_up_by_the_next(up):
    world, jobs = up(), {}
    back_up(world)
    for word, flags in (("before", ["--backup-only"]), ("after", [])):
        world.run("wait", job := world.submit("--", "echo", word))
        jobs[job] = f"{word}\n"
        world.pool.kill(BROKER)
        world.run("backup", "restore", world.folder / "backup", world.node(BROKER), *flags)
        use_new_admin_token(world.pool)
        world.pool.start(BROKER)
        world.run("brokers", "--wait", "--timeout", "60s")
        assert world.run("status", job, check=False).returncode == bool(flags)
    assert {job: world.run("logs", job).stdout for job in jobs} == jobs


def test_unattended_backups_keep_two_at_most_and_the_pool_says_when_there_is_none(up):
    world = up()
    (backups := world.folder / "backups").mkdir()
    said = world.run("brokers").stdout
    assert "No broker knows of a backup" in said and "on one disk" in said
    for kept in (["latest"], ["latest", "previous"], ["latest", "previous"]):
        world.rotate(world.node(BROKER), backups)
        assert sorted(each.name for each in backups.iterdir() if each.is_dir()) == kept
        world.until(lambda: "as is the last backup" in world.run("brokers").stdout)
        assert "knows of a backup" not in world.run("doctor", world.node(BROKER), check=False).stdout
        world.pool.kill(BROKER)
        world.run("backup", "restore", backups / "latest", world.node(BROKER))
        use_new_admin_token(world.pool)
        world.pool.start(BROKER)
        world.run("brokers", "--wait", "--timeout", "60s")
        assert "knows of a backup" in world.run("doctor", world.node(BROKER), check=False).stdout
