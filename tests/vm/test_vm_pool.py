"""Virtual machines and software through a real pool. Its hosts emulate their guests, as by default."""

import json
import os
import pwd
import random
import time
from pathlib import Path

import pytest

from tests.exits import EXIT_IF_DUE, exit_after
from tidepool.client import Client, JobSpec, JobState
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.model.flavours import Vms

# Its sum lives only in memory, and a restart from the beginning would show as a second random name.
COUNTER = """
import os, sys, time
name, total = os.urandom(8).hex(), int(open("start").read())
print(name, file=sys.stderr, flush=True)
for step in range(200):
    total += int(open(f"/data/steps, all/{step}").read())  # most are first read after the restore
    print(name, step, total, flush=True)
    time.sleep(0.1)
open("total", "w").write(str(total))
assert not any(os.access(path, os.W_OK) for path in ("/data/code", "/data", "/software/bin"))
os.execvp("leave", ["leave"])
"""
IMAGE = os.environ.get("TIDEPOOL_TEST_IMAGE")


def may_build_images():
    """It takes root, or a range of user ids."""
    if (user := os.geteuid()) == 0:
        return True
    ranges = Path("/etc/subuid")
    owners = (
        {line.partition(":")[0] for line in ranges.read_text().splitlines()} if ranges.exists() else set()
    )
    return not owners.isdisjoint(
        [str(user), *(each.pw_name for each in pwd.getpwall() if each.pw_uid == user)]
    )


def saved_with_output(client, job):
    while not ((view := client.status(job)).saved_checkpoint and view.output.stdout.length):
        assert not view.is_over, view.reason
        time.sleep(0.05)
    return view


@pytest.mark.skipif(
    not (may_build_images() or IMAGE), reason="no image, and no line in /etc/subuid to build one"
)
@pytest.mark.timeout(500)
def test_a_program_with_no_checkpoint_code_outlives_its_host(start_pool, tidepool, tmp_path):
    labs = [LabEntry(f"lab{number}", hosts=1) for number in range(3)]
    pool = start_pool(fleet=Fleet((CampusEntry("north", labs=(*labs, LabEntry("bare", vms=Vms.OFF))),)))
    (tmp_path / "count.py").write_text(COUNTER)
    (tmp_path / "start").write_text("1000")
    (tmp_path / "steps, all").mkdir()
    for step in range(200):
        (tmp_path / f"steps, all/{step}").write_text(str(step).ljust(140_000))
    (tmp_path / "code").write_text("3")
    (tmp_path / "tools/bin").mkdir(parents=True)
    (tmp_path / "tools/bin/leave").write_text("#!/bin/sh\nexit $(cat /data/code)\n")
    (tmp_path / "tools/bin/leave").chmod(0o755)
    (tmp_path / "job.toml").write_text(
        'command = ["python3", "count.py"]\ninputs = ["count.py", "start"]\n'
        'runtime = "vm"\nmemory = "256MB"\ncheckpoint_every = "2s"\n'
        'software = "tools"\ndata = ["steps, all", "code"]\n'
    )
    if not may_build_images():
        tidepool("image", "default", IMAGE, config=pool.client_file)
    submitted = tidepool("submit", tmp_path / "job.toml", config=pool.client_file)
    assert ("no default image yet" in submitted.stderr) == may_build_images()
    job = submitted.stdout.strip()
    with Client(pool.client_file) as client:
        view = saved_with_output(client, job)
        assert "bare" not in [holder.lab for holder in view.holders]
        pool.kill(view.host)
        end = client.wait(job)
        assert (end.state, end.exit_code) == (JobState.FAILED, 3), end.reason
        assert client.history(job).instances[-1].resumed_from >= view.saved_checkpoint
        (name,) = b"".join(client.logs(job, "stderr")).decode().split()
        expected = [f"{name} {step} {1000 + step * (step + 1) // 2}" for step in range(200)]
        assert b"".join(client.logs(job)).decode().splitlines() == expected
        assert client.fetch(job, tmp_path / "results") == ["total"]
        assert (tmp_path / "results/total").read_text() == "20900"


def test_a_jobs_software_is_read_only_follows_it_and_stays_out_of_checkpoints(pool, tidepool, tmp_path):
    tools = tmp_path / "tools"
    (tools / "bin").mkdir(parents=True)
    (tools / "bin/greet").write_text('#!/bin/sh\necho "hello $(cat name)"\n')
    (tools / "bin/greet").chmod(0o700)
    (tools / "large").write_bytes(random.Random(1).randbytes(8 << 20))
    (tmp_path / "name").write_text("ada")
    script = f"""
        {exit_after("greet; wc -c </software/large; ! touch /software/new 2>/dev/null || exit 1")}
        while [ $TIDEPOOL_CHECKPOINT = 0 ]; do {EXIT_IF_DUE}; sleep 0.1; done
    """
    (tmp_path / "job.toml").write_text(
        f'command = {json.dumps(["sh", "-c", script])}\ninputs = ["name"]\nsoftware = "tools"\n'
        'checkpoint = "exit"\n'
    )
    job = tidepool("submit", tmp_path / "job.toml", config=pool.client_file).stdout.strip()
    with Client(pool.client_file) as client:
        view = saved_with_output(client, job)
        copies = pool.path.glob("nodes/*/data/copies/**/*")
        assert 0 < sum(path.stat().st_blocks * 512 for path in copies if path.is_file()) < 4 << 20
        pool.kill(view.host)
        assert client.wait(job).state is JobState.SUCCEEDED
        assert b"".join(client.logs(job)) == b"hello ada\n8388608\n" * 2
        assert client.fetch(job, tmp_path / "results") == []


def test_software_comes_from_a_nearby_host_that_has_it(pool, tmp_path):
    (tmp_path / "tools").mkdir()
    (tmp_path / "tools/large").write_bytes(random.Random(1).randbytes(8 << 20))
    script = f"{exit_after('wc -c </software/large')}; while :; do {EXIT_IF_DUE}; sleep 0.1; done"
    with Client(pool.client_file) as client:
        first = client.submit(JobSpec(("sh", "-c", script), checkpoint="exit"), software=tmp_path / "tools")
        sharer = saved_with_output(client, first).host
        blobs = [path for path in pool.path.glob("nodes/*/data/vault/users/*/inputs/**/*") if path.is_file()]
        for blob in blobs:
            blob.unlink()
        assert blobs and saved_with_output(client, client.submit(client.spec(first))).host != sharer


def test_holders_fetch_the_software_ahead_so_a_restore_needs_neither_runner_nor_vault(pool, tmp_path):
    (tmp_path / "tools").mkdir()
    (tmp_path / "tools/large").write_bytes(random.Random(1).randbytes(2 << 20))
    script = f"""
        {exit_after("wc -c </software/large")}
        while [ $TIDEPOOL_CHECKPOINT = 0 ]; do {EXIT_IF_DUE}; sleep 0.1; done
    """
    with Client(pool.client_file) as client:
        job = client.submit(JobSpec(("sh", "-c", script), checkpoint="exit"), software=tmp_path / "tools")
        runner = saved_with_output(client, job).host
        while len(list(pool.path.glob("nodes/*/data/work/inputs/*/files/large"))) < 3:
            time.sleep(0.05)
        for blob in [
            path for path in pool.path.glob("nodes/*/data/vault/users/*/inputs/**/*") if path.is_file()
        ]:
            blob.unlink()
        pool.kill(runner)
        assert client.wait(job).state is JobState.SUCCEEDED
        assert b"".join(client.logs(job)) == b"2097152\n" * 2
