"""Hosts whose disks flip bits, fill up with output, or are left full of files."""

import os
import time
from contextlib import suppress
from random import Random

import pytest

from tests.acceptance.twins import both_ways
from tests.exits import EXIT_IF_DUE
from tests.live_folders import found_in

pytestmark = pytest.mark.timeout(180)

FIXED = Random(0).randbytes(2**19)  # which does not compress, and so can be found in a pack
MARK = FIXED[2**18 :][:64]
UNTIL_TOLD = f"until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do date +%N > count; {EXIT_IF_DUE}; sleep 0.1; done"


def flip(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def flip_wherever(folder, content):
    found = [(path, path.read_bytes().find(content)) for path in folder.rglob("*") if path.is_file()]
    found = [(path, offset) for path, offset in found if offset >= 0]
    for path, offset in found:
        flip(path, offset)
    return found


@both_ways
def test_rot_on_every_holder_is_named_and_repaired_while_the_runner_lives(up):
    world = up()
    (world.folder / "fixed").write_bytes(FIXED)
    job = world.submit(
        *world.saving,
        "-i",
        world.folder / "fixed",
        "--checkpoint-every",
        "1s",
        "--",
        "sh",
        "-c",
        UNTIL_TOLD,
    )
    runner = world.next_save(job).host
    holders = [host for host in world.hosts if host != runner]
    for host in holders:
        world.local("pause", host)
        assert flip_wherever(world.node(host) / "data/copies", MARK)
        world.local("resume", host)
    flipped = time.monotonic()

    def is_named(host):
        # The whole copy that repairs the other holder may pass this one, and replace the bad page unread.
        if "The disk has damaged" not in world.log(host):
            with suppress(FileNotFoundError):
                flip_wherever(world.node(host) / "data/copies", MARK)
        return world.host(host).damaged

    world.until(lambda: any(world.host(host).damaged for host in holders))  # from the first flips alone
    world.until(lambda: all(map(is_named, holders)))
    assert time.monotonic() - flipped < 60
    assert world.run("hosts").stdout.count("its disk has damaged checkpoint") == 2
    assert all("The disk has damaged checkpoint" in world.log(host) for host in holders)

    world.next_save(job)
    before = world.next_save(job)
    world.local("kill", before.host)
    restored = world.node(world.restored(job, before).host)
    assert [path.read_bytes() for path in found_in(restored, f"data/work/*/{world.work}/fixed")] == [FIXED]


@both_ways
def test_output_that_rots_in_the_spool_is_made_again_and_never_committed(up):
    world = up()
    wait = "until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done"
    job = world.submit(*world.saving, "--", "sh", "-c", f"echo pay-1000; {wait}")
    runner = world.status(job, lambda view: view.state == "running").host
    [spool] = world.until(
        lambda: [p for p in found_in(world.node(runner), "data/work/*/stdout") if p.stat().st_size]
    )
    flip(spool, 4)
    world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    assert world.run("logs", job).stdout == "pay-1000\n"
    assert world.until(lambda: world.host(runner).damage) == f"the stdout of job {job}"


def test_cached_software_and_inputs_that_rot_are_fetched_again(up):
    world = up(labs=1)
    (world.folder / "tools").mkdir()
    (world.folder / "tools/price").write_text("pay-1000\n")
    (world.folder / "given").write_text("pay-2000\n")
    flags = ("--software", world.folder / "tools", "-i", world.folder / "given")

    def output():
        job = world.submit(*world.saving, *flags, "--", "cat", "/software/price", "given")
        world.run("wait", job)
        return world.run("logs", job).stdout

    assert output() == "pay-1000\npay-2000\n"
    assert len(flip_wherever(world.node(world.hosts[0]) / "data/work/inputs", b"pay-")) == 3
    assert output() == "pay-1000\npay-2000\n"
    world.until(lambda: world.host(world.hosts[0]).damaged == 3)


def test_a_job_may_print_many_times_its_disk_and_leaves_no_folder_when_it_is_removed(up):
    world = up()
    script = f"""
        for i in $(seq $(($(cat n 2>/dev/null) + 1)) 200); do
            head -c 1000000 /dev/zero; echo $i >n; {EXIT_IF_DUE}; sleep 0.02
        done
    """
    job = world.submit(*world.saving, "--disk", "32M", "--", "sh", "-c", script)
    view = world.status(job, lambda view: view.is_over or view.state == "held")
    assert (view.state, view.exit_code) == ("succeeded", 0)
    assert len(world.run("logs", job).stdout) == 200_000_000
    world.run("remove", job)
    world.until(
        lambda: (
            not [*world.path.glob("nodes/*/data/copies/jobs/*"), *world.path.glob("nodes/*/data/work/*-*")]
        )
    )
