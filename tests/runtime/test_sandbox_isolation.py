import os
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox import bubblewrap
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)


async def test_a_job_cannot_reach_a_listener_on_its_host(start):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        attempt = f"socket.socket().connect_ex({listener.getsockname()})"
        source = f"import errno, socket; print(errno.errorcode[{attempt}], socket.if_nameindex())"
        job = await start(["python3", "-c", source])
        assert await job.finish() == SUCCESS
    assert job.stdout.startswith("ECONNREFUSED [(1, 'lo')")
    routes = await start("tail -n +2 /proc/net/route")
    assert (await routes.finish(), routes.stdout) == (SUCCESS, "")


async def test_a_job_sees_only_software_and_its_own_files(start, tmp_path):
    key = tmp_path / "host.key"
    key.write_text("secret")
    job = await start(f"[ ! -e {key} ] && ls -A / /etc /run /tmp /work")
    assert await job.finish() == SUCCESS
    seen = {name for name in job.stdout.split() if not name.startswith(("/", "lib"))}
    settings = {path.name for pattern in bubblewrap.SETTINGS for path in Path("/etc").glob(pattern)}
    assert seen - settings - {Path(bubblewrap.PYTHON).resolve().name} <= {
        *("bin", "dev", "etc", "proc", "run", "sbin", "sys", "tmp", "usr", "var", "work", "tidepool"),
        *("alternatives", "group", "hosts", "ld.so.cache", "passwd", "tidepool-files"),
    }


@pytest.mark.skipif(not shutil.which("keytool", path="/usr/bin"), reason="Java is not installed")
async def test_the_hosts_java_finds_its_settings(start):
    job = await start("keytool -genseckey -keyalg AES -keysize 128 -keystore keys -storepass secret")
    assert await job.finish() == SUCCESS, job.stdout + job.launch.stderr.read_text()


async def test_the_pools_own_files_are_only_its_helpers(start):
    others = f"! -type d ! -lname {Path(bubblewrap.PYTHON).resolve().name}"
    job = await start(f"find {bubblewrap.OWN_FILES} /etc/python3* {others} -printf '%f '")
    helpers = ["__init__.py", "guest.py", "sitecustomize.py", "sitecustomize.py"]
    assert (await job.finish(), sorted(job.stdout.split())) == (SUCCESS, helpers)


@pytest.mark.parametrize(
    "path", ["/usr/x", "/etc/x", "/x", "/dev/x", "$TIDEPOOL_DUE", f"{bubblewrap.OWN_FILES}/lib/x"]
)
async def test_everything_but_its_own_folders_is_read_only(start, path):
    job = await start(f"touch {path}")
    assert (await job.finish()).exit_code == 1
    assert "Read-only file system" in job.launch.stderr.read_text()


async def test_a_job_sees_nothing_of_another(start):
    other = await start("touch a /tmp/a /dev/shm/a; printf x >&$TIDEPOOL_FD; sleep 600")
    await other.reach_safe_point()
    job = await start("echo /proc/[0-9]*; find /work /tmp /dev/shm -mindepth 1")
    assert await job.finish() == SUCCESS
    assert len(job.stdout.split()) == 2


async def test_a_job_has_no_privileges_and_no_stray_descriptors(start):
    job = await start("grep CapEff /proc/$$/status; ls /proc/$$/fd; ! ls /proc/1/fd && ! unshare -U true")
    assert await job.finish() == SUCCESS
    assert job.stdout.split() == ["CapEff:", "0" * 16, "0", "1", "2", "7"]


async def test_a_jobs_files_never_belong_to_root(start):
    job = await start("touch made")
    assert await job.finish() == SUCCESS
    assert (job.work / "made").stat().st_uid != 0


async def test_output_cannot_be_truncated_or_rewritten(start):
    rewind = "python3 -c 'import os; os.lseek(1, 0, 0)'"
    job = await start(f"echo one; truncate -s 0 /dev/stdout || {rewind} || echo two > /dev/stdout")
    assert await job.finish() == SUCCESS
    assert job.stdout == "one\ntwo\n"


async def test_a_link_among_the_inputs_leads_nowhere(start, tmp_path):
    key, work = tmp_path / "host.key", tmp_path / "inputs"
    key.write_text("secret")
    owner = key.stat().st_uid
    work.mkdir()
    (work / "link").symlink_to(key)
    (work / "tool").touch()
    (work / "tool").chmod(0o4755)
    job = await start("stat -c %a tool; ! cat link", work=work)
    assert await job.finish() == SUCCESS
    assert (job.stdout, key.stat().st_uid) == ("4755\n", owner)


@pytest.mark.parametrize("propagation", ["shared", "private"])
async def test_a_drive_that_is_unmounted_beside_a_job_is_let_go(start, mount, tmp_path, propagation):
    def sh(script):
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)

    mount(tmp_path / "media", "-t", "tmpfs", f"--make-{propagation}", "none")
    sh("truncate -s 16M image; mkfs.ext4 -q image; mkdir media/drive; mount -o loop image media/drive")
    job = await start("while :; do printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; sleep 0.1; done")
    await job.reach_safe_point()
    sh("umount media/drive")
    # Other tests' namespaces may hold it too, so this asks only of the job's.
    children = [Path(f"/proc/{pid}") for pid in process_tree.children(os.getpid())]
    (outer,) = (
        each for each in children if (each / "cmdline").read_bytes().split(b"\0")[0].endswith(b"bwrap")
    )
    assert f"{tmp_path}/media/drive" not in (outer / "mountinfo").read_text()
