"""Neither `tidepool.guest` nor the host's settings change what a Python program does."""

import asyncio
import os
from pathlib import Path

import pytest

from tidepool.host.runtime import bubblewrap
from tidepool.host.runtime.safe_points import Declined
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
LONG_PRINT = """import signal; signal.signal(14, lambda *_: 0); signal.setitimer(0, 1e-4, 1e-4)
print(5_000_000 * "x"); signal.setitimer(0, 0)"""
RESTART = {"restart_files": ("*.cpt",)}
CUSTOMS = f"/usr/lib/{Path(bubblewrap.PYTHON).resolve().name}/sitecustomize.py"
ON_DEBIAN = pytest.mark.skipif(not os.path.islink(CUSTOMS), reason="needs Debian's Python")
VENV = "python3 -m venv --without-pip /tmp/env; PYTHONPATH=src /tmp/env/bin/python"


async def run(start, source, **options):
    job = await start(["python3", "-c", source], **options)
    assert await job.finish() == SUCCESS, job.launch.stderr.read_text()
    return job


async def test_a_safe_point_keeps_no_variable_alive(start):
    source = """import multiprocessing.queues, weakref
from tidepool import guest
def main():
    held = set(); alive = weakref.ref(held)
    guest.safe_point()
    del held
    print(alive())
main()"""
    assert (await run(start, source)).stdout == "None\n"


async def test_a_pools_workers_do_not_repeat_their_parents_lines(start):
    source = """import contextlib, io, multiprocessing
from tidepool import guest
print("once")
with contextlib.redirect_stdout(io.StringIO()), multiprocessing.Pool(2) as pool: pool.map(abs, range(9))"""
    assert (await run(start, source)).stdout == "once\n"


@pytest.mark.parametrize("way", ["fork", "spawn", "forkserver"])
async def test_workers_write_by_lines_however_they_start(start, way):
    source = f"""import io, multiprocessing, sys, time
from tidepool import guest
sys.stdout = io.TextIOWrapper(sys.stdout.buffer, encoding="utf-8")
(pool := multiprocessing.get_context({way!r}).Pool(1)).map(print, "ab")
import os; os.kill(multiprocessing.active_children()[0].pid, 9); os._exit(0)"""
    assert (await run(start, source)).stdout == "a\nb\n"


MARK_AS_DONE = "progress.seek(6); progress.write('done'); progress.flush()"


async def saved_once(start, before, within, after="pass"):
    source = f"""import time
from tidepool import guest
open("progress", "w").write("saved ----")
progress = open("progress", "r+"); {before}
def write(folder):
    (folder / "state").touch(); {within}
guest.save_in_background(write)
{after}; time.sleep(600)"""
    job = await start(["python3", "-c", source])
    job.sandbox.set_wanted(True)
    point = await job.sandbox.next_event()
    await job.sandbox.freeze()
    saved = point.follow_up()
    await job.sandbox.resume()
    await asyncio.wrap_future(saved)
    return job


async def test_a_background_save_writes_where_it_seeks_in_a_file_that_the_job_has_open(start):
    job = await saved_once(start, "pass", MARK_AS_DONE)
    assert (job.work / "progress").read_text() == "saved done"


COUNT_WRITES = """
def writes(): return int(open("/proc/self/io").read().split("syscw:")[1].split()[0])
before = writes(); print("case", 1, flush=True); os._exit(writes() - before != 1)"""


async def test_with_restart_files_a_workers_line_is_one_write(start):
    await run(start, f"import os\nif os.fork(): exit(bool(os.wait()[1])){COUNT_WRITES}", **RESTART)


@pytest.mark.parametrize("words", ['-c "$0" -num 4', '-X utf8 -Wignore::ResourceWarning -c "$0" -u'])
async def test_whatever_its_programs_arguments_are(start, words):
    source = f"import os\nif os.fork(): exit(bool(os.wait()[1])){COUNT_WRITES}"
    assert await (await start(["sh", "-c", f"python3 {words}", source], **RESTART)).finish() == SUCCESS


async def test_and_if_it_is_given_no_variables(start):
    job = await start(["env", "-i", "/usr/bin/python3", "-c", f"import os{COUNT_WRITES}"], **RESTART)
    assert await job.finish() == SUCCESS


async def test_and_if_it_is_spawned(start):
    source = f"""from multiprocessing import get_context
worker = get_context("spawn").Process(target=exec, args=[{"import os" + COUNT_WRITES!r}, {{}}])
worker.start(); worker.join(); exit(worker.exitcode)"""
    await run(start, source, **RESTART)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 974: programs started side by side")
async def test_and_so_is_that_of_any_other_python(start):
    await run(start, f"import os{COUNT_WRITES}", **RESTART)


async def test_with_restart_files_a_long_print_is_finished_under_the_scripts_own_pythonpath(start):
    job = await start(f"PYTHONPATH=src python3 -c '{LONG_PRINT}'", **RESTART)
    assert (await job.finish(), len(job.stdout)) == (SUCCESS, 5_000_001)


async def test_a_shell_that_has_printed_before_its_mapfile_is_no_filter_to_trust(start):
    script = "(echo 1; sleep 0.3; cat $TIDEPOOL_SAFE_POINT) | { echo collecting; mapfile rows; }"
    job = await start(["bash", "-c", script])
    await job.reach_safe_point()
    with pytest.raises(Declined, match="bash"):
        await job.sandbox.freeze()


@ON_DEBIAN
async def test_with_restart_files_a_long_print_is_finished_in_an_isolated_python(start):
    job = await start(["python3", "-I", "-c", LONG_PRINT], **RESTART)
    assert (await job.finish(), len(job.stdout)) == (SUCCESS, 5_000_001)


@ON_DEBIAN
async def test_and_in_a_venv_under_the_scripts_own_pythonpath(start):
    job = await start(f"{VENV} -c '{LONG_PRINT}'", **RESTART)
    assert (await job.finish(), len(job.stdout)) == (SUCCESS, 5_000_001)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 841: a Python that imports none of ours")
async def test_and_in_one_that_imports_no_customs(start):
    job = await start(["python3", "-S", "-c", LONG_PRINT], **RESTART)
    assert (await job.finish(), len(job.stdout)) == (SUCCESS, 5_000_001)


@ON_DEBIAN
@pytest.mark.parametrize("options", [{}, RESTART])
@pytest.mark.parametrize("python", ["python3 -I", VENV])
async def test_the_guest_module_is_found_by_a_python_that_is_not_told_of_it(start, python, options):
    job = await start(f"{python} -c 'import tidepool.guest'", **options)
    assert (await job.finish(), job.launch.stderr.read_text()) == (SUCCESS, "")


@pytest.mark.parametrize("options", [{}, RESTART])
async def test_a_venvs_own_customs_run_once(start, options):
    own = (
        "echo 'import json; print(__name__); ours = 1' >$(echo /tmp/env/lib/*/site-packages)/sitecustomize.py"
    )
    use = "/tmp/env/bin/python -c 'from sitecustomize import ours'"
    job = await start(f"{VENV} -c ''; {own}; {use}", **options)
    assert (await job.finish(), job.stdout, job.launch.stderr.read_text()) == (SUCCESS, "sitecustomize\n", "")


@pytest.mark.parametrize("version", ["3.7", "3.12", "3.14t"])
async def test_another_version_of_python_has_them_among_its_users_packages(start, version):
    folder = f"$PYTHONUSERBASE/lib/python{version}/site-packages"
    job = await start(f"ls {folder}/usercustomize.py {folder}/tidepool/guest.py", **RESTART)
    assert await job.finish() == SUCCESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 840: a worker that is forked by hand")
async def test_any_workers_lines_are_in_its_parents_checkpoint(start):
    source = """import os, signal
from tidepool import guest
done, tell = os.pipe()
if not os.fork(): print("row"); os.write(tell, b"x"); signal.pause()
os.read(done, 1); guest.safe_point()"""
    job = await start(["python3", "-c", source])
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("row\n")


async def test_with_restart_files_a_worker_of_an_unbuffered_python_keeps_nothing_back(start):
    source = "import os\nif os.fork(): os.wait()\nelse: print('half', end=''); os._exit(0)"
    job = await start(["python3", "-u", "-c", source], **RESTART)
    assert (await job.finish(), job.stdout) == (SUCCESS, "half")


async def test_a_worker_may_keep_anything_as_its_arguments(start):
    source = """import multiprocessing.queues
from tidepool import guest
class Worker(multiprocessing.Process):
    def run(self): self._args = self._kwargs = 7; guest.safe_point()
worker = Worker(); worker.start(); worker.join(); exit(worker.exitcode)"""
    await run(start, source)


async def test_a_background_save_does_not_move_the_job_in_a_file_that_it_is_extending(start):
    after = "time.sleep(0.5); progress.write('!'); progress.flush(); print(flush=True)"
    job = await saved_once(start, "progress.seek(0, 2)", "progress.seek(0)", after)
    while not job.stdout:
        await asyncio.sleep(0.01)
    assert (job.work / "progress").read_text() == "saved ----!"


async def test_and_writes_where_it_seeks_there_too(start):
    job = await saved_once(start, "progress.seek(0, 2)", MARK_AS_DONE)
    assert (job.work / "progress").read_text() == "saved done"


async def test_but_adds_a_line_after_the_jobs_own(start):
    wait = "any(time.sleep(0.01) for _ in iter(lambda: open('progress').read()[-1], '!'))"
    within, after = (
        f"{wait}; progress.write('child'); progress.flush()",
        "progress.write('!'); progress.flush()",
    )
    job = await saved_once(start, "progress.seek(0, 2)", within, after)
    assert (job.work / "progress").read_text() == "saved ----!child"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 972: a write past Python's file object")
async def test_and_writes_in_place_by_the_descriptor_too(start):
    job = await saved_once(
        start, "progress.seek(0, 2)", "import os; os.pwrite(progress.fileno(), b'done', 6)"
    )
    assert (job.work / "progress").read_text() == "saved done"
