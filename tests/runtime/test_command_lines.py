"""What the host's other users can learn of a job from `ps`."""

import os
import secrets
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, SafePoint
from tidepool.local import doctor
from tidepool.model.spec import JobSpec

WAIT = 'printf x >&"$TIDEPOOL_FD"; read -r _ <&"$TIDEPOOL_FD"'
# Libraries are loaded first, since the checkout may be closed to the agent's user.
UNDER_HIDEPID = """
import asyncio, concurrent.futures.thread, ctypes, os, pathlib, shutil, subprocess, sys
from tests.runtime.test_command_lines import at_safe_point, doctor
from tidepool.drivers.sandbox import own_files

async def main():
    sandbox = await at_safe_point(pathlib.Path("/mnt"), "private")
    print(doctor._privacy(open("/proc/self/mounts").read(), True).text, flush=True)
    sys.stdin.readline()
    await sandbox.resume()
    print((await sandbox.next_event()).exit_code)

shutil.copytree(own_files.files("tidepool"), "/mnt/tidepool")
own_files.files = lambda package: pathlib.Path("/mnt", *package.split("."))
os.setgroups([]); os.setgid(4242); os.setuid(4242)
ctypes.CDLL(None).prctl(4, 1)  # dumpable, as after an exec
asyncio.run(main())
"""


async def at_safe_point(folder, word):
    (folder / "work").mkdir()
    (folder / "table").touch()
    spec = JobSpec(
        ("sh", "-c", WAIT, f"{word}-argument"),
        env={"KEY": f"{word}-key"},
        name=f"{word}-name",
        checkpoint="exit",
    )
    paths = (folder / name for name in ("work", "scratch", "stdout", "stderr"))
    launch = Launch(
        "1", 0, 1, 0, spec, spec.needs, *paths, data={f"{word}-data": folder / "table"}, makes_offers=True
    )
    sandbox = await ProcessRuntime().start(launch)
    assert isinstance(event := await sandbox.next_event(), SafePoint), event
    return sandbox


async def test_only_the_jobs_own_process_shows_anything_of_it(tmp_path):
    word, lines = secrets.token_hex(8), []
    sandbox = await at_safe_point(tmp_path, word)
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            lines.append(path.read_text("latin-1"))
    await sandbox.kill()
    assert [line for line in lines if word in line] == [f"sh\0-c\0{WAIT}\0{word}-argument\0"]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a /proc of its own needs root")
def test_with_hidepid_a_job_is_still_saved_and_other_users_see_nothing():
    mounts = 'mount -t proc -o hidepid=2 proc /proc && mount -t tmpfs -o mode=777 none /mnt && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", mounts, "sh", sys.executable, "-c", UNDER_HIDEPID]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], **pipes) as agent:
        assert "other users cannot see" in agent.stdout.readline()

        def seen_by(user):
            look = ["nsenter", f"--mount=/proc/{agent.pid}/ns/mnt", f"--setuid={user}", f"--setgid={user}"]
            return subprocess.run([*look, "sh", "-c", "cat /proc/*/cmdline"], capture_output=True).stdout

        assert b"private-argument" in seen_by(4242)
        assert b"cmdline" in seen_by(4243)
        assert b"private-argument" not in seen_by(4243)
        assert agent.communicate("\n")[0] == "0\n"


def test_doctor_says_when_arguments_show():
    finding = doctor._privacy("proc /proc proc rw,relatime 0 0\n", is_service=True)
    assert "can see the arguments" in finding.text and not finding.is_well
