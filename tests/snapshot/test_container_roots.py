"""Sandboxes of both kinds whose root is an image, which may be hostile."""

import os
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest

from tests.containers.small import add_counter, make_root
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.job import Cause, Outcome
from tidepool.model.software_links import SoftwareLink
from tidepool.model.spec import Bundle, JobSpec

BUNDLE = Bundle("0" * 64, 0)
SUCCESS = Outcome(Cause.EXITED, 0)


@pytest.fixture
def root(tmp_path):
    make_root(root := tmp_path / "image/root")
    root.with_name("variables").write_text("A=image\0B=image\0")
    return root


@pytest.fixture(params=["snapshot", "exit"])
def run(request, root, tmp_path):
    async def run(script, launch=None, **options):
        spec = JobSpec(("sh", "-c", script), checkpoint=request.param, container=BUNDLE, **options)
        state, *paths = (tmp_path / name for name in ("state", "scratch", "stdout", "stderr"))
        state.mkdir()
        plain = Launch("1", 0, 1, 0, spec, spec.needs, state, *paths, container=root.parent, gives_way=False)
        runtime = SnapshotRuntime() if spec.snapshots else ProcessRuntime()
        sandbox = await runtime.start(replace(plain, **launch or {}))
        try:
            outcome = await sandbox.next_event()
        finally:
            await sandbox.kill()
        return plain.stdout.read_text().split() if outcome == SUCCESS else outcome

    return run


async def test_it_sees_only_the_image_read_only_and_has_no_privilege(run):
    script = """echo $A $B $PATH; cat /etc/marker; ls /usr; ls /..; grep CapPrm /proc/self/status
    for at in / /etc/ /usr/ /var/ /var/lib/ /run/ /tmp/ /var/tmp/ /work/
    do touch ${at}new && echo $at; done"""
    path = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
    top = "bin dev etc lib proc run sys tmp usr var work"
    expected = f"image job {path} image bin {top} CapPrm: {0:016} /tmp/ /var/tmp/ /work/"
    assert await run(script, env={"B": "job"}) == expected.split()


async def test_its_home_and_temporary_folder_can_be_written_and_its_users_packages_found(run, root):
    for name, text in {".cache/model": "m" * 20_000, ".rc": "old\n", ".local/lib/x": ""}.items():
        (file := root / "home/ada" / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
    root.with_name("variables").write_text(
        "HOME=/home/ada\0TMPDIR=/var/lib\0XDG_CACHE_HOME=/home/ada/.cache\0"
    )
    script = """set -e; echo new >>~/.rc; cat ~/.rc; mkdir $XDG_CACHE_HOME/tool $TMPDIR/a; ls ~/.cache
    stat -Lc %s ~/.cache/model; echo $PYTHONUSERBASE"""
    assert await run(script) == ["old", "new", "model", "tool", "20000", "/home/ada/.local"]


async def test_software_and_data_are_shown_among_its_files(run, root, tmp_path):
    for file in (root / "data/images", root / "opt/images", tmp_path / "own/file"):
        file.parent.mkdir()
        file.write_text("x")
    launch = {"software": tmp_path / "own", "data": {"jobs": tmp_path / "own"}}
    software = Bundle("1" * 64, 0, (SoftwareLink("/opt/env", "/software"),))
    said = await run("ls /data; ls /opt; ls /opt/env/; echo ${PATH%%:*}", launch, software=software)
    assert said == ["images", "jobs", "env", "images", "file", "/software/bin"]


async def test_the_scripts_of_a_sif_set_variables_but_not_the_jobs_own(run, root):
    (scripts := root / ".singularity.d/env").mkdir(parents=True)
    (scripts / "90-environment.sh").write_text(
        'export A="$A$(cat /etc/marker)" B=sif TIDEPOOL_JOB=9; cd /; set -- x'
    )
    assert await run("echo $A $B $TIDEPOOL_JOB $PWD", env={"B": "'$job"}) == [
        "imageimage",
        "'$job",
        "1",
        "/work",
    ]


@pytest.mark.parametrize("inner", [False, True])
async def test_links_at_our_mount_points_are_passed_over(run, root, tmp_path, inner):
    (outside := tmp_path / "outside").mkdir(0o777)
    for name in () if inner else ("etc", "var"):
        (root / name).rename(root / f"old-{name}")
    paths = (
        "etc/passwd etc/hosts var/tmp run/tidepool dev/null" if inner else "etc var run work tmp proc dev sys"
    )
    for path in paths.split():
        (root / path).parent.mkdir(exist_ok=True)
        (root / path).symlink_to(outside)
    (root / "out").symlink_to(outside)
    script = "touch /tmp/a /var/tmp/a /work/a && test -c /dev/null -a ! -e /out/ && grep -c job /etc/passwd"
    assert await run(script) == ["1"]
    assert os.listdir(outside) == []


@pytest.mark.parametrize("fault", ["root", "variables", "crowd"])
async def test_a_forged_bundle_fails_its_job_and_not_the_host(run, root, tmp_path, fault):
    if fault == "crowd":
        for number in range(1001):
            (root / f"etc/{number}").touch()
    else:
        root.with_name(fault).symlink_to(root.with_name(fault).rename(tmp_path / "outside"))
    outcome = await run("true")
    assert (outcome.cause, outcome.detail[:13]) == (Cause.CANNOT_START, "its container")


def add_traps(root):
    """Where the host's loader, its Python or the engine would look for code, were the image their root."""
    source = b"__attribute__((constructor)) void trap(void) { __builtin_trap(); }"
    subprocess.run(
        ["gcc", "-xc", "-shared", "-nostdlib", "-o", root / "trap.so", "-"], input=source, check=True
    )
    libraries = [
        f"lib/x86_64-linux-gnu/{name}" for name in ("libgcc_s.so.1", "libnss_trap.so.2", "libc.so.6")
    ]
    python = f"usr/lib/{Path('/usr/bin/python3').resolve().name}"
    files = dict.fromkeys(("usr/lib/criu/trap.so", *libraries), (root / "trap.so").read_bytes())
    files |= dict.fromkeys((f"{python}/warnings.py", f"{python}/encodings/unicode_escape.py"), b"1 / 0")
    files |= {
        "etc/ld.so.preload": b"/trap.so",
        "etc/nsswitch.conf": b"passwd: trap\ngroup: trap\nhosts: trap\n",
    }
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)


async def test_a_snapshot_holds_none_of_the_image_runs_none_of_it_and_names_no_release(start, root):
    add_counter(root)
    add_traps(root)
    script = "exec 3</etc/marker 4</etc/group; counter; cat <&3; grep -c job <&4"
    job = await start(("sh", "-c", script), launch={"container": root.parent}, container=BUNDLE)
    while await job.at_move():
        job.sandbox.set_due(True)
        assert (await job.sandbox.freeze()).platform.os == ""
        await job.restore(saved := await job.save())
        assert (
            sum(size for name, size in saved.virtual_files.sizes.items() if name.startswith("host/")) < 20_000
        )
        job.go_on()
    result = await job.finish()
    assert (result.outcome, result.stdout, job.saves) == (SUCCESS, "0\n1\n2\nimage\n1\n", 3)


async def test_odd_names_and_modes_among_the_mounts_stop_no_restore(start, root):
    for name in ("--bind", "a\nb c\\n", os.fsdecode(b"\xff"), "x (deleted)", "é" * 127):
        (root / name).mkdir()
        (root / "etc" / name).touch(0)
    os.mkfifo(root / "etc/fifo")
    (root / "locked").mkdir(0)
    script = "touch waiting; while test -e waiting; do sleep 0.01; done; cat /etc/marker"
    job = await start(("sh", "-c", script), launch={"container": root.parent}, container=BUNDLE)
    if await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert (result.outcome, result.stdout, job.saves) == (SUCCESS, "image\n", 1)


async def test_scripts_that_set_only_what_is_unset_win_over_the_pools_defaults(run, root):
    (scripts := root / ".singularity.d/env").mkdir(parents=True)
    names = "PYTHONPATH", "JAVA_TOOL_OPTIONS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"
    (scripts / "10.sh").write_text("".join(f'export {name}="${{{name}:-"7"}}"\n' for name in names))
    script = "echo ${PYTHONPATH%%:*} $OMP_NUM_THREADS $MKL_NUM_THREADS"
    script += " $PYTHONDONTWRITEBYTECODE $JAVA_TOOL_OPTIONS"
    said = await run(script, env={"MKL_NUM_THREADS": "3"})
    assert [*said[:5], said[-1]] == ["7", "7", "3", "1", "-XX:ActiveProcessorCount=1", "7"]


@pytest.mark.parametrize("target", ["usr/opt", "/usr/opt", "../../usr/opt"])
async def test_software_that_was_made_under_a_link_of_the_image_hides_nothing(run, root, tmp_path, target):
    for file in (root / "usr/opt/tool", root / "usr/opt/lab/model", tmp_path / "own/file"):
        file.parent.mkdir()
        file.write_text(f"{file.name} ")
    (root / "opt").symlink_to(target)
    software = Bundle("1" * 64, 0, (SoftwareLink("/opt/lab/env", "/software"),))
    said = await run(
        "cat /opt/tool /opt/lab/model /opt/lab/env/file", {"software": tmp_path / "own"}, software=software
    )
    assert said == ["tool", "model", "file"]


async def test_a_venv_whose_python_the_image_lacks_is_not_passed_over(run, tmp_path):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", tmp_path / "env"], check=True)
    outcome = await run("true", {"software": tmp_path / "env"}, software=Bundle("1" * 64, 0))
    assert "its venv needs /usr/bin/python3" in outcome.detail


async def test_its_directory_may_lie_among_the_images_files(run, root):
    (root / "opt/tool").mkdir(parents=True)
    (root / ".singularity.d/env").mkdir(parents=True)
    assert await run("pwd -P; ls /opt; touch x; ls", workdir="/opt/own") == ["/opt/own", "own", "tool", "x"]
