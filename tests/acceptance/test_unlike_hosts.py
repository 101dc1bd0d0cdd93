"""An upgrade of the OS, while a job's snapshot is bound to the old release."""

import os

import msgspec


def restart(world, host, platform=None):
    claimed = {"TIDEPOOL_TEST_PLATFORM": msgspec.json.encode(platform).decode()} if platform else {}
    world.local("kill", host)
    world.run("local", "start", world.path, host, env=os.environ | claimed)


def test_drain_doctor_and_status_name_what_a_snapshot_needs(up):
    world = up()
    counting = 'for n in $(seq 100); do echo "$n"; sleep 0.1; done'
    job = world.submit("--checkpoint-every", "1s", "--", "sh", "-c", counting)
    home = world.saved(job)
    world.run("hold", job)
    old = world.host(home.host).offer.platform
    new = msgspec.structs.replace(old, os="debian-99")
    for host in set(world.hosts) - {home.host}:
        restart(world, host, new)
    world.until(lambda: sum(host.offer.platform == new for host in world.client.hosts()) == 2)

    assert (
        f"Only hosts of {home.lab} can resume job {job} ({old.os}" in world.run("doctor", check=False).stdout
    )
    assert f"Only drained hosts can resume job {job} " in world.run("drain", home.lab).stdout
    assert f"No host in use can resume job {job} " in world.run("doctor", check=False).stdout

    world.run("release", job)
    assert old.os in world.status(job, lambda view: view.reason_code == "restore_waits_for_host").reason
    world.run("undrain", home.lab)
    world.run("wait", job)
    assert world.run("logs", job).stdout.split() == [str(number) for number in range(1, 101)]
    assert [(each.host, each.resumed_from > 0) for each in world.instances(job)[1:]] == [(home.host, True)]
