"""A file of /proc that a job has open comes back, or declines the snapshot."""

import pytest

from tidepool.drivers.interface import Declined

OPENS = """import subprocess, threading
(thread := threading.Thread(target=threading.Event().wait, daemon=True)).start()
ended = subprocess.Popen("true"); os.waitid(os.P_PID, ended.pid, os.WEXITED | os.WNOWAIT)
gone = subprocess.Popen("cat", stdin=-1)
own, other, zombie = os.getpid(), thread.native_id, ended.pid
file = os.open(f"/proc/%s", os.O_RDONLY); gone.communicate(); move()
"""
PATHS = [
    *("{own}/task/{own}/stat", "{own}/task/{other}/stat", "{own}/task/{other}", "{own}/task"),
    *("{other}/task/{other}/stat", "{other}/task/{own}/stat", "{other}/stat", "{other}"),
    *("{zombie}/stat", "{zombie}/task/{zombie}/stat", "{gone.pid}/stat", "{gone.pid}/task/{gone.pid}/stat"),
]
# It may be frozen before it sees the engine, or between seeing it and opening its file.
ENGINES = """open("waiting", "w").close()
while os.access("waiting", os.F_OK):
    for pid in set(filter(str.isdigit, os.listdir("/proc"))) - {"1", str(os.getpid()), str(os.getppid())}:
        try: file = os.open(f"/proc/{pid}/stat", os.O_RDONLY)
        except (FileNotFoundError, ProcessLookupError): continue
        while os.access("waiting", os.F_OK): time.sleep(0.005)
        raise SystemExit
"""


@pytest.mark.parametrize(
    "program", [*(OPENS % path for path in PATHS), ENGINES], ids=[*PATHS, "the engine's"]
)
async def test_it_is_never_saved_and_then_restored_nowhere(start, program):
    job = await start(python=program)
    await job.at_move()
    try:
        saved = await job.save()
    except Declined as reason:
        assert "/proc/" in str(reason) and "open" in str(reason)
    else:
        await job.restore(saved)
    job.go_on()
    result = await job.finish()
    assert result.outcome.is_success, result


@pytest.mark.parametrize("path", ["{own}/task/{other}/stat", "{other}/stat"])
async def test_that_of_a_living_thread_comes_back(moved, path):
    then = "move(); print(int(os.pread(file, 99, 0).split()[0]) == other)"
    assert await moved(OPENS % path + then) == "True\n"


async def test_fdinfo_of_what_another_process_has_closed_is_saved(start):
    program = """import subprocess
script = "exec 3</ 50</ 120</; echo; read; exec 3<&- 50<&- 120<&-; echo; read;"
script += "ls /proc/$$/fd; exec 120</; echo; read"
child = subprocess.Popen(["bash", "-c", script], stdin=-1, stdout=-1)
child.stdout.readline(); files = [open(f"/proc/{child.pid}/fdinfo/{each}") for each in (3, 50, 120)]
os.write(child.stdin.fileno(), b"\\n"); child.stdout.readline(); move(); move()
os.write(child.stdin.fileno(), b"\\n")
print(*map(int, iter(child.stdout.readline, b"\\n")), files[2].read(3))
child.kill()"""
    job = await start(python=program)
    while await job.at_move():
        await job.rehearse()
        await job.restore(await job.save())
        job.go_on()
    assert (result := await job.finish()).stdout == "0 1 2 pos\n", result
