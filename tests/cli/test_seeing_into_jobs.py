"""`status`, `ps`, `ls` and `tail` of jobs that run on a real pool."""

import json
import os
import pty
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path

import pytest

from tidepool.client import Client, JobSpec, TidepoolError
from tidepool.drivers.interface import Use
from tidepool.host.inspection.processes import Meter

HOSTILE = r"""
mkdir -p run/1 many; printf 'a\nb\nc\n' >run/1/log; ln -s run/1 latest; ln -s /work/latest/log absolute
ln -s /etc/passwd outside; ln -s ../../../../../etc/passwd above; ln -s loop loop; mkfifo pipe
printf 'red \033[31mtext\033]0;title\007\n' >"$(printf 'odd\n\033[2J\377')"; echo spare >/tmp/spare
(cd many; seq -w 5000 | xargs touch); truncate -s 1T holes
python3 -c 'kept = b"x" * (100 << 20); open("ready", "w")
while True: pass' & sleep 600
"""
ODD = r"odd\x0a\x1b[2J\xff"


def until(read):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        try:
            if value := read():
                return value
        except TidepoolError as error:
            assert error.subcode in ("not_running", "no_answer", "no_file")
        time.sleep(0.1)
    raise AssertionError("It never happened")


@pytest.fixture(scope="module")
def job(shared_pool):
    with Client(shared_pool.client_file) as client:
        job = client.submit(JobSpec(("sh", "-c", HOSTILE), results=("run",)))
        until(lambda: list(client.ls(job, "ready")))
        yield job
        client.cancel(job)


def test_status_and_ps_show_what_a_job_does(run, job):
    def busy():
        view = json.loads(run("status", job, "--json").stdout)
        return view if view["cores_in_use"] and view["processes"] == 3 else None

    view = until(busy)
    assert view["command"] == ["sh", "-c", HOSTILE]
    assert 100 << 20 < view["memory_in_use"] <= view["peak_memory"] < 200 << 20
    assert view["cores_in_use"] < 1.3
    until(lambda: "3 processes" in run("status", job).stdout)
    shell, python, sleep = sorted(json.loads(run("ps", job, "--json").stdout), key=lambda each: each["pid"])
    assert (sleep["command"], sleep["state"], sleep["parent"]) == (["sleep", "600"], "sleeping", shell["pid"])
    assert python["memory"] > 100 << 20 and python["cpu_seconds"] > 0
    assert "  sleep 600" in run("ps", job).stdout


@pytest.mark.parametrize("ages", [(0.01, 2.0), (8.0, 18.0)])
def test_a_status_waits_for_no_sample_whenever_the_limits_were_checked(ages):
    use = Use(cpu_notes=tuple((time.monotonic() - age, 0.0) for age in ages))
    use.pids = lambda: pytest.fail("It took a sample")
    assert Meter().begin(use, totals_only=True) == 0


def test_files_are_listed_and_read_as_the_job_sees_them(run, client, job):
    listing = run("ls", job).stdout
    assert all(text in listing for text in ("latest -> run/1\n", "pipe|\n", "many/\n", f"{ODD}\n"))
    assert [each.name for each in client.ls(job, "many")] == [f"{n:04}" for n in range(1, 5001)]
    for path in ("latest/log", "absolute", "/tmp/../work/run/./1/log"):
        assert run("tail", job, path, "-n", "2").stdout == "b\nc\n"
    assert list(client.tail_file(job, Path("/tmp/spare"))) == [b"spare\n"]
    for name in (ODD, "odd\n\x1b[2J\udcff"):
        assert list(client.tail_file(job, name)) == [b"red \x1b[31mtext\x1b]0;title\x07\n"]
    notes = []
    assert sum(map(len, client.tail_file(job, "holes", on_note=notes.append))) == 16 << 20 and notes


@pytest.mark.parametrize(
    ("path", "why"),
    [
        ("outside", "leads to /etc/passwd"),
        ("above", "leads to /etc/passwd"),
        ("../image/records.json", "leads to /image"),
        ("/dev/zero", "leads to /dev/zero"),
        ("loop", "too many links"),
        ("pipe", "is a fifo"),
        ("run", "is a folder"),
        ("ready/x", "Not a directory"),
        ("x" * 300, "too long"),
        ("a\0b", "zero byte"),
        ("missing", "has no 'missing'"),
    ],
    ids=lambda text: text[:20],
)
def test_what_is_no_file_of_the_jobs_is_refused(client, job, path, why):
    with pytest.raises(TidepoolError, match=why):
        list(client.tail_file(job, path))


@pytest.mark.parametrize(
    "query", ["path=%ff", "path=%ed%a0%80", "path=%00", "path=run/1/log&offset=-1", "x=1"]
)
def test_a_malformed_query_is_only_refused(client, job, query):
    for route in (f"/v1/jobs/{job}/file", f"/v1/jobs/{job}/folder", f"/results/{job}/file"):
        with pytest.raises(TidepoolError) as refusal:
            client._transport.request("GET", f"{route}?{query}", patience=0)
        assert refusal.value.code in ("invalid", "not_found", "conflict")


def test_a_terminal_obeys_nothing_in_a_file(shared_pool, job):
    ours, theirs = pty.openpty()
    command = [sys.executable, "-m", "tidepool.cli", "tail", job, ODD]
    env = os.environ | {"TIDEPOOL_CONFIG": str(shared_pool.client_file)}
    subprocess.run(command, stdout=theirs, env=env, check=True, timeout=120)
    assert os.read(ours, 100) == b"red text\\x1b]0;title\\x07\r\n"
    os.close(ours), os.close(theirs)


def test_only_its_user_and_an_administrator_see_into_a_job(shared_pool, client, job):
    with Client(client.admin.add_token(client.admin.set_user("eve").name)) as eve:
        for look in (eve.ps, eve.ls, lambda job: eve.tail_file(job, "absolute", follow=True)):
            with pytest.raises(TidepoolError, match="You have no job"):
                list(look(job))
        for route in ("", "/file?path=run/1/log"):
            with pytest.raises(TidepoolError, match="You have no job"):
                eve._transport.request("GET", f"/results/{job}{route}")
        hers = eve.submit(JobSpec(("sleep", "600")))
        with Client(shared_pool.client_file, as_user="eve") as admin:
            until(lambda: [each.command for each in admin.ps(hers).processes] == [("sleep", "600")])
        assert [each.subject for each in client.admin.audit(action="job.inspect")] == [hers]
        eve.cancel(hers)
        with pytest.raises(TidepoolError, match="its state is cancelled"):
            eve.ps(hers)


def test_all_cores_but_one_is_explained(client):
    program = "import multiprocessing as m; m.Pool(m.cpu_count() - 1)"
    hinted, other = (client.submit(JobSpec(("python3", "-c", each))) for each in (program, "1 / 0"))
    assert "give it more with `cores`" in client.wait(hinted).reason
    assert client.wait(other).reason == "exited with code 1"


COUNTER = "import time\nfor n in range(40):\n    print(n)\n    time.sleep(0.2)"


def test_following_gives_each_line_once_through_a_restore(shared_pool, client):
    job, notes, parts = client.submit(JobSpec(("sh", "-c", f"python3 -c '{COUNTER}' >log"))), [], []
    with ThreadPoolExecutor() as threads:
        following = client.tail_file(job, "log", lines=None, follow=True, on_note=notes.append)
        done = threads.submit(lambda: [parts.append(data) for data in following])
        until(lambda: parts)
        client.save(job)
        shown = len(parts)
        until(lambda: len(parts) > shown + 1)
        shared_pool.kill(client.status(job).host)
        done.result(180)
    assert b"".join(parts) == b"".join(b"%d\n" % n for n in range(40))
    assert client.status(job).epoch > 1
    assert list(chain(*client.tail_file(job, "log", lines=1, follow=True))) == list(b"39\n")
