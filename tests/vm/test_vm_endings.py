"""Every way for a guest to end, and restores under a flood of output. Each boots a guest from an image:

tidepool image build /tmp/image && TIDEPOOL_TEST_IMAGE=/tmp/image pytest tests/vm
"""

import asyncio
import dataclasses
import json
import os
import shutil
import signal
import subprocess
from contextlib import asynccontextmanager
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from tidepool import process_tree
from tidepool.client.drives import drives_of
from tidepool.drivers.interface import Launch, SafePoint
from tidepool.drivers.vm.runtime import VmRuntime
from tidepool.image.layout import INITRD, KERNEL, ROOT
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import Bundle, JobSpec

IMAGE = os.environ.get("TIDEPOOL_TEST_IMAGE")
MIB = 1 << 20
RUNTIME = VmRuntime()

pytestmark = pytest.mark.skipif(not IMAGE, reason="TIDEPOOL_TEST_IMAGE names no image")


@pytest.fixture
async def prepare(tmp_path):
    """Gives the launch of a new job, or with `state` of one that resumes from a copy of that."""
    (flavour,) = await RUNTIME.flavours(tmp_path)
    numbers = count()

    async def prepare(command, lay=lambda folder: None, state=None, image=IMAGE, **options):
        words = ("sh", "-c", command) if isinstance(command, str) else command
        spec = JobSpec(words, runtime="vm", flavour=flavour, **{"memory": 256 * MIB} | options)
        folder = tmp_path / f"job{next(numbers)}"
        folder.mkdir(0o700)
        paths = [folder / name for name in ("state", "scratch", "stdout", "stderr")]
        if state:
            subprocess.run(["cp", "-a", "--sparse=always", state, paths[0]], check=True)
        else:
            paths[0].mkdir()
            await RUNTIME.lay_inputs(spec, paths[0], lambda into: asyncio.to_thread(lay, into))
        return Launch("1.4", 4, 1, 0, spec, spec.needs, *paths, software=Path(image))

    return prepare


@asynccontextmanager
async def running(launch):
    sandbox = await RUNTIME.start(launch)
    try:
        yield sandbox
    finally:
        await sandbox.kill()


async def finish(launch):
    async with running(launch) as sandbox:
        return await sandbox.next_event()


async def wait_for_output(launch):
    while not (launch.stdout.exists() and launch.stdout.stat().st_size):
        await asyncio.sleep(0.05)


def facts(folder):
    return {
        path.relative_to(folder): (
            (status := path.lstat()).st_mode,
            status.st_mtime_ns,
            status.st_nlink if path.is_file() else 0,
            path.read_bytes() if path.is_file() else None,
        )
        for path in folder.rglob("*")
    }


async def test_inputs_come_back_exactly_as_they_went_in(prepare, tmp_path):
    def lay(folder):
        (folder / "a folder/é").mkdir(parents=True)
        (folder / "a folder/file\n").write_text("text")
        (folder / "link").symlink_to("a folder")
        os.link(folder / "a folder/file\n", folder / "twin")
        with (folder / "sparse").open("wb") as file:
            file.truncate(8 * MIB)
        (folder / "a folder").chmod(0o555)
        given.update(facts(folder))

    given = {}
    launch = await prepare("true", lay)
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    async with RUNTIME.job_files(launch) as files:
        assert facts(files) == given


needs_overlay = pytest.mark.skipif(
    not IMAGE or b"name=overlay\0" not in Path(IMAGE, INITRD).read_bytes(), reason="the image has no overlay"
)
DESCRIBE = """
import json, os, pathlib, sys
top = pathlib.Path(sys.argv[1])
found = [(path, path.lstat()) for path in sorted([top, *top.rglob("*")])]
inodes = [status.st_ino for _, status in found]
print(json.dumps([
    (str(path.relative_to(top)), status.st_mode, status.st_mtime_ns, inodes.index(status.st_ino),
     status.st_dev == top.stat().st_dev, path.is_file() and [status.st_nlink, path.read_text()])
    for path, status in found
]))
"""


async def run_with_data(prepare, command, software=None, results=(), **data):
    launch = await prepare(command)
    launch = dataclasses.replace(launch, spec=replace(launch.spec, results=results))
    with drives_of(software, data) as drives:
        copies = {name: Path(shutil.copy(path, launch.stdout.parent)) for name, (path, *_) in drives.items()}
    spec = replace(launch.spec, data={name: drive.described(Bundle("", 0)) for name, drive in drives.items()})
    assert await finish(dataclasses.replace(launch, spec=spec, data=copies)) == Outcome(Cause.EXITED, 0), (
        launch.stderr.read_text()
    )
    return launch.stdout.read_text()


async def test_data_has_its_exact_times_and_its_hard_links(prepare, tmp_path):
    deep = (ref := tmp_path / "ref") / ("x" * 200) / "a folder"
    deep.mkdir(parents=True)
    times = {
        "genome": 10**18 + 2,
        "index\n": 10**18 + 999_999_999,
        "whole": 10**18,
        "é": -5,
        "late": 5 * 10**18,
    }
    for name, nanoseconds in times.items():
        (deep / name).write_text(name)
        os.utime(deep / name, ns=(0, nanoseconds))
    for name in ("genome", "whole"):
        os.link(deep / name, ref / name)
    (ref / "link").symlink_to("genome")
    os.utime(deep.parent, (7, 7))
    deep.chmod(0o555)
    script = 'for top in /data/ref /data/one; do python3 -c "$0" $top; ! touch $top || exit 1; done'
    seen = await run_with_data(prepare, ("sh", "-c", script, DESCRIBE), ref=ref, one=deep / "late")
    given = [subprocess.check_output(["python3", "-c", DESCRIBE, top]) for top in (ref, deep / "late")]
    assert list(map(json.loads, seen.splitlines())) == list(map(json.loads, given))


async def test_so_has_software(prepare, tmp_path):
    (tmp_path / "tools/bin").mkdir(parents=True)
    (tmp_path / "tools/bin/when").write_text("#!/bin/sh\nstat -c %.9Y $0\n")
    (tmp_path / "tools/bin/when").chmod(0o700)
    os.utime(tmp_path / "tools/bin/when", ns=(0, 10**18 + 7))
    assert await run_with_data(prepare, "when", tmp_path / "tools") == "1000000000.000000007\n"


@pytest.fixture
def many_files(tmp_path):
    (folder := tmp_path / "many").mkdir()
    for number in range(4000):
        (folder / str(number)).touch()
    os.utime(folder / "0", ns=(0, 10**18 + 7))
    return folder


async def test_many_files_have_exact_times_and_take_none_of_a_small_guests_memory(prepare, many_files):
    script = "ls /data/many | wc -l; stat -c %.9Y /data/many/0; grep -c overlay /proc/mounts || :"
    assert await run_with_data(prepare, script, many=many_files) == "4000\n1000000000.000000007\n0\n"


@needs_overlay
async def test_a_squashfs_drive_of_an_earlier_release_keeps_its_exact_times(prepare, tmp_path):
    (tmp_path / "stage").mkdir()
    (tmp_path / "stage/data").touch()
    (tmp_path / "stage/times").write_bytes(b"1000000000000000007 data\0")
    subprocess.run(["gensquashfs", "-qeD", tmp_path / "stage", "-c", "lz4", tmp_path / "drive"], check=True)
    launch = dataclasses.replace(await prepare("stat -c %.9Y /data/old"), data={"old": tmp_path / "drive"})
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    assert launch.stdout.read_text() == "1000000000.000000007\n"


async def test_software_is_found_wherever_it_was_made(prepare, tmp_path):
    tops = ("", "/opt", "/home/ann", "/work/ann", "/tmp/a", "/var/lib/a", "/usr/local", "/software/0")
    for number, top in enumerate(tops):
        (venv := tmp_path / "tools" / str(number)).joinpath("bin").mkdir(parents=True)
        (venv / "pyvenv.cfg").write_text(str(number))
        (venv / "bin/activate").write_text(f"VIRTUAL_ENV={top}/env\n")
    script = f"touch /tmp/a/x /var/tmp/x && ! touch /opt/x && cat {'/env/pyvenv.cfg '.join((*tops, ''))}"
    assert await run_with_data(prepare, script, tmp_path / "tools") == "01234567"


async def test_a_job_written_for_the_process_runtime_runs_unchanged(prepare):
    script = """
        [ -e once ] || { touch once; echo first; sleep 3 & exit 85; }
        printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD
        python3 -c 'from tidepool import guest; guest.safe_point(); print(guest.due())'
        echo $TIDEPOOL_JOB $TIDEPOOL_TASK $SEED $(id -un) $(pwd) $(nproc) $(ls /sys/class/net)
        echo complaint >/dev/stderr
        kill -SEGV $$
    """
    launch = await prepare(script, env={"SEED": "7"}, cores=2)
    assert await finish(launch) == Outcome(Cause.EXITED, 139, "crashed with SIGSEGV")
    assert launch.stdout.read_text() == "first\nFalse\n1.4 4 7 job /work 2 lo\n"
    assert launch.stderr.read_text() == "complaint\n"


async def test_so_does_one_that_saves_in_the_background_and_has_its_own_python_path(prepare):
    script = """
        head -c 5 "$TIDEPOOL_BACKGROUND" &&
        PYTHONPATH=lib python3 -c 'from tidepool import guest; print(guest.save_in_background(print))'
    """
    launch = await prepare(script)
    assert await finish(launch) == Outcome(Cause.EXITED, 0), launch.stderr.read_text()
    assert launch.stdout.read_text() == "False\n"


async def test_a_job_that_hides_an_exit_with_85_fails(prepare):
    outcome = await finish(await prepare("sh -c 'exit 85' | cat"))
    assert (outcome.exit_code, "pipefail" in outcome.detail) == (1, True)


async def test_a_missing_command_cannot_start(prepare):
    outcome = await finish(await prepare(("no-such-program",)))
    assert outcome == Outcome(
        Cause.CANNOT_START, 127, "cannot run 'no-such-program': No such file or directory"
    )


async def test_running_out_of_memory_ends_the_job_even_if_only_a_child_died(prepare):
    launch = await prepare("touch made; tail /dev/zero; exit 0")
    assert await finish(launch) == Outcome(Cause.EXITED, 137, "the guest ran out of its 256 MB of memory")
    async with RUNTIME.job_files(launch) as files:
        assert os.listdir(files) == ["made"]


async def test_files_larger_than_memory_are_no_lack_of_memory(prepare):
    launch = await prepare("head -c 600M /dev/zero >large; cat large large | wc -c; rm large")
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    assert int(launch.stdout.read_text()) == 1200 * MIB


async def test_memory_that_the_guest_frees_leaves_its_state(prepare):
    launch = await prepare(
        "head -c 120M /dev/urandom >/dev/shm/x; echo full; sleep 2; rm /dev/shm/x; sleep 60"
    )
    async with running(launch):
        await wait_for_output(launch)
        memory = launch.directory / "memory"
        full = memory.stat().st_blocks * 512
        async with asyncio.timeout(120):
            while memory.stat().st_blocks * 512 > full - 60 * MIB:
                await asyncio.sleep(0.1)


async def test_passing_the_disk_limit_is_named(prepare):
    outcome = await finish(await prepare("yes >large", disk=100 * MIB))
    assert outcome.cause is Cause.DISK_LIMIT
    assert "over its limit of 100 MB" in outcome.detail


@pytest.mark.parametrize(
    ("damaged", "cause", "words"),
    [(ROOT, Cause.KILLED, "the guest panicked: "), (KERNEL, Cause.CANNOT_START, "QEMU failed: ")],
)
async def test_a_broken_image_ends_the_job_with_the_reason(prepare, tmp_path, damaged, cause, words):
    image = shutil.copytree(IMAGE, tmp_path / "image")
    (image / damaged).write_bytes(bytes(4096))
    launch = await prepare("true", image=image)
    outcome = await finish(launch)
    assert outcome.cause is cause and outcome.exit_code and outcome.detail.startswith(words)
    async with RUNTIME.job_files(launch) as files:
        assert os.listdir(files) == []


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
async def test_a_killed_guest_is_no_success_and_its_files_are_salvaged(prepare, number):
    launch = await prepare("echo kept >made; sync; echo ready; sleep 1000")
    async with running(launch) as sandbox:
        await wait_for_output(launch)
        ours = process_tree.tree(os.getpid())
        (qemu,) = (pid for pid in ours if Path(f"/proc/{pid}/comm").read_text().startswith("qemu"))
        os.kill(qemu, number)
        assert (await sandbox.next_event()).cause is Cause.KILLED
    async with RUNTIME.job_files(launch) as files:
        assert (files / "made").read_text() == "kept\n"
    assert launch.stdout.read_text() == "ready\n"


async def test_no_byte_is_lost_or_repeated_over_twenty_restores_in_a_flood(prepare):
    launch, output = await prepare("seq 1000000000"), b""
    for _ in range(20):
        async with running(launch) as sandbox:
            await wait_for_output(launch)
            sandbox.set_due(True)
            assert await sandbox.next_event() == SafePoint()
            positions = await sandbox.freeze()
            successor = await prepare("seq 1000000000", state=launch.directory)
            assert await sandbox.stayed_frozen()
        output += launch.stdout.read_bytes()[: positions.stdout]
        shutil.rmtree(launch.directory)
        launch = successor
    lines = output.split(b"\n")[:-1]
    assert len(lines) > 20 and lines == [b"%d" % number for number in range(1, len(lines) + 1)]


async def test_each_start_in_a_guest_has_its_own_process_id_and_host_name(prepare):
    script = "echo $$ $(uname -n) | tee -a starts; getent hosts $(uname -n) >&2 || exit 1"
    launches = [await prepare(f"{script}; [ $(wc -l <starts) = 2 ] || exit 85") for _ in range(2)]
    assert await asyncio.gather(*map(finish, launches)) == [Outcome(Cause.EXITED, 0)] * 2
    lines = [line.split() for launch in launches for line in launch.stdout.read_text().splitlines()]
    pids, names = map(set, zip(*lines, strict=True))
    assert len(names) == 4 and len(pids) >= 3


async def test_a_new_start_that_empties_a_result_fails_the_job(prepare):
    outcome = await finish(await prepare("sh -c '[ -e once ] || { touch once; echo line; exit 85; }' >out"))
    assert (outcome.exit_code, "a new start emptied 'out'" in outcome.detail) == (1, True)


async def test_a_declared_link_into_a_drive_has_its_content(prepare, tmp_path):
    (ref := tmp_path / "ref").mkdir()
    (ref / "ref.fa").write_text("genome")
    script = "ln -s /data/ref chosen; ln -s /data/ref/ref.fa best.fa; ln -s /data/ref/ref.fa .; : >own.fa"
    await run_with_data(prepare, ("sh", "-c", script), results=("chosen", "*.fa"), ref=ref)
    [got] = (each.parent for each in tmp_path.rglob("own.fa"))
    assert (got / "chosen/ref.fa").read_text() == (got / "best.fa").read_text() == "genome"
    assert (got / "ref.fa").is_symlink()


@pytest.mark.parametrize(("before", "after"), [(20, 200), (200, 20)])
async def test_a_guest_is_held_to_its_new_disk_and_says_what_it_used(prepare, before, after):
    script = "echo begun; sleep 3; head -c 40M /dev/urandom >big; sync; sleep 3; rm big"
    async with running(launch := await prepare(script, disk=before * MIB)) as sandbox:
        await wait_for_output(launch)
        for follow in launch.use.on_resize:
            follow(replace(launch.limits, disk=after * MIB))
        outcome = await sandbox.next_event()
    if after > before:
        assert outcome == Outcome(Cause.EXITED, 0)
        assert 40 * MIB <= launch.use.guests_peak_disk < 50 * MIB
    else:
        assert outcome.cause is Cause.DISK_LIMIT and 20 * MIB < outcome.used < 50 * MIB
