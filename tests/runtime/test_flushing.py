"""`guest.safe_point()` flushes the job's output, whatever stands in for its streams."""

import asyncio
import shutil
import subprocess

import pytest

PROGRAM = "import contextlib, ctypes, io, sys\nfrom tidepool import guest\n{}\n"
ELSEWHERE = "with contextlib.redirect_stdout(io.StringIO()): guest.safe_point()"
BARE = "class Bare:\n    write = sys.stdout.write\n"
WAYS = {
    "redirected": f"print('line')\n{ELSEWHERE}",
    "beside a wrapper of something else": (
        "class Raw(io.BytesIO): fileno = None\nkept = io.TextIOWrapper(Raw()); print('line')\n" + ELSEWHERE
    ),
    "none": "print('line'); sys.stdout = None; guest.safe_point()",
    "reopened and redirected": f"sys.stdout = open(1, 'w', closefd=False); print('line')\n{ELSEWHERE}",
    "detached": "sys.stdout = io.TextIOWrapper(sys.stdout.detach()); print('line'); guest.safe_point()",
    "only written to": f"{BARE}sys.stdout = Bare(); print('line'); guest.safe_point()",
    "without closed": f"{BARE}    flush = int\nsys.stdout = Bare(); print('line'); guest.safe_point()",
    "closed stand-in": "print('line'); sys.stdout = open('log', 'w'); sys.stdout.close(); guest.safe_point()",
    "by an extension": "ctypes.CDLL(None).puts(b'line'); guest.safe_point()",
}


@pytest.mark.parametrize("way", WAYS)
async def test_a_checkpoint_has_what_was_printed_before_it(start, way):
    job = await start(["python3", "-c", PROGRAM.format(WAYS[way])])
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("line\n")


async def test_it_has_the_lines_of_a_stream_that_was_opened_since_the_last_offer(start):
    later = "import os\nwhile not os.path.exists('go'): pass\n" + WAYS["reopened and redirected"]
    job = await start(["python3", "-c", PROGRAM.format(f"{ELSEWHERE}\n{later}")])
    await job.reach_safe_point()
    await job.sandbox.resume()
    job.sandbox.set_due(True)
    (job.work / "go").touch()
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("line\n")


async def frozen_beside_fortran(start, work, statement, redirection):
    """The extension's `offer()` is a safe point."""
    if not shutil.which("gfortran"):
        pytest.skip("needs gfortran")
    work.mkdir()
    offer = "interface\ninteger function offer() bind(c)\nend\nend interface"
    (work / "solve.f90").write_text(f"subroutine solve(offer) bind(c)\n{offer}\n{statement}\nend\n")
    subprocess.run(["gfortran", "-shared", "-fPIC", "-o", "solve.so", "solve.f90"], cwd=work, check=True)
    call = "ctypes.CDLL('./solve.so').solve(ctypes.CFUNCTYPE(ctypes.c_int)(lambda: guest.safe_point() or 0))"
    job = await start(["sh", "-c", f'python3 -c "$0" {redirection}', PROGRAM.format(call)], work=work)
    await asyncio.wait_for(job.reach_safe_point(), 30)
    assert await job.sandbox.freeze()
    return (work / "log").read_text()


@pytest.mark.parametrize(("unit", "redirection"), [(6, ">>log"), (0, "2>>log")])
async def test_and_what_a_fortran_extension_has_printed_to_a_log(start, tmp_path, unit, redirection):
    statement = f"write({unit}, '(a)') 'line'; k = offer()"
    assert await frozen_beside_fortran(start, tmp_path / "built", statement, redirection) == "line\n"


async def test_no_offer_is_made_from_within_a_print_and_it_does_not_hang(start, tmp_path):
    statement = "print '(a)', 'line'; print '(i1)', offer(); k = offer()"
    assert await frozen_beside_fortran(start, tmp_path / "built", statement, ">>log") == "line\n0\n"


async def test_the_search_for_streams_does_not_upset_a_thread_that_builds_tuples(start):
    source = """import threading, time
def build():
    while True: tuple(time.sleep(0) for _ in range(25))
(thread := threading.Thread(target=build, daemon=True)).start(); sys.setswitchinterval(1e-5)
table = [[] for _ in range(10**5)]
for _ in range(20): guest._streams_on_output()
exit(not thread.is_alive())"""
    assert (await (await start(["python3", "-c", PROGRAM.format(source)])).finish()).exit_code == 0
