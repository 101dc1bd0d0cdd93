"""No checkpoint of restart files is taken without the lines that were printed before it."""

import shutil
import subprocess

import pytest

from tests.runtime.test_guest_side_effects import ON_DEBIAN
from tidepool.host.runtime.safe_points import Declined

PYTHON = "print('line'); file = open('state', 'w'); file.write('1'); file.close()"
C = r"""
#include <stdio.h>
int main(int count, char **words) {
    puts("line");
    if (count > 1) fflush(stdout);
    FILE *file = fopen("state", "w");
    fputs("1", file);
    return fclose(file);
}
"""


@pytest.fixture
def freeze(start, tmp_path):
    """What a capture at the first restart file would hold of stdout."""

    async def freeze(command, flags=None, **options):
        (work := tmp_path / "built").mkdir()
        build = ["gcc", *(flags or ()), "-xc", "-", "-o", "save"]
        if flags is not None and (
            not shutil.which("gcc") or subprocess.run(build, input=C.encode(), cwd=work).returncode
        ):
            pytest.skip("needs gcc and its libraries")
        job = await start(command, work=work, restart_files=("state",), **options)
        await job.reach_safe_point()
        positions = await job.sandbox.freeze()
        return job.stdout[: positions.stdout]

    return freeze


@pytest.mark.parametrize("flags", ["-I", "-E", "-BsE", "-W ignore -I"])
async def test_python_that_ignores_its_environment_is_unbuffered_too(freeze, flags):
    assert await freeze(["python3", *flags.split(), "-c", PYTHON]) == "line\n"


async def test_a_script_that_starts_such_a_python_is_told_to_add_the_flag(freeze):
    with pytest.raises(Declined, match="Add -u"):
        await freeze(f'python3 -I -c "{PYTHON}"; :')


@pytest.mark.parametrize("words", ['-Iu -c "{}"', '-c "{}" -I'])
async def test_and_is_saved_if_python_does_not_buffer(freeze, words):
    assert await freeze(f"python3 {words.format(PYTHON)}; :") == "line\n"


@ON_DEBIAN
async def test_a_python_that_is_started_without_the_jobs_variables_is_unbuffered_too(freeze):
    assert await freeze(f'env -i /usr/bin/python3 -c "{PYTHON}"; :') == "line\n"


async def test_or_is_not_saved_if_it_imports_nothing_of_ours(freeze):
    with pytest.raises(Declined, match="Add -u"):
        await freeze(f'env -i /usr/bin/python3 -S -c "{PYTHON}"; :')


@pytest.mark.parametrize(("preload", "flags"), [("", []), ("libm.so.6", []), ("", ["-fsanitize=address"])])
async def test_a_jobs_own_preload_leaves_c_line_buffered(freeze, preload, flags):
    assert await freeze(["./save"], flags, env={"LD_PRELOAD": preload}) == "line\n"


@pytest.mark.parametrize(("script", "flags"), [("./save", ["-static"]), ("LD_PRELOAD= ./save", [])])
async def test_a_program_that_holds_lines_back_is_not_saved(freeze, script, flags):
    with pytest.raises(Declined, match="unflushed lines"):
        await freeze(script, flags)


async def test_a_static_program_that_flushes_is_saved(freeze):
    assert await freeze("./save flush", ["-static"]) == "line\n"


@pytest.mark.skipif(not shutil.which("perl"), reason="needs perl")
async def test_perl_is_unbuffered_and_keeps_its_own_options(freeze):
    program = r'print sum(1, 2), "\n"; open F, ">state"; print F 1; close F'
    assert await freeze(["perl", "-e", program], env={"PERL5OPT": "-MList::Util=sum"}) == "3\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 220: another runtime's buffer is not seen")
@pytest.mark.skipif(not shutil.which("perl"), reason="needs perl")
async def test_nor_are_lines_lost_that_another_runtime_buffers(freeze):
    try:
        saved = await freeze(["perl", "-e", r'$|=0; print "line\n"; open F, ">state"; print F 1; close F'])
    except Declined:
        return
    assert saved == "line\n"


INTERRUPTED = """
import signal
signal.signal(signal.SIGALRM, lambda *_: open("signalled", "w").close())
signal.setitimer(signal.ITIMER_REAL, 0.3)
print("x" * 10**6)
"""


async def test_an_unbuffered_python_loses_nothing_to_a_signal_and_keeps_its_own_customs(start):
    script = 'python3 -c "$0" | (until [ -e signalled ]; do sleep 0.01; done; wc -c)'
    script += "; mkdir own; echo 'print(1)' >own/sitecustomize.py; PYTHONPATH=$PYTHONPATH:own python3 -c ''"
    job = await start(["sh", "-c", script, INTERRUPTED], restart_files=("state",))
    await job.finish()
    assert (job.stdout.split(), job.launch.stderr.read_text()) == (["1000001", "1"], "")


async def test_a_restart_file_has_the_mode_that_the_jobs_umask_gives(start):
    job = await start("umask 002; echo >state; stat -c %a state", restart_files=("state",))
    await job.finish()
    assert job.stdout == "664\n"


@ON_DEBIAN
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1052: it writes by lines")
async def test_half_a_line_is_saved_of_a_python_without_the_jobs_variables(freeze):
    program = PYTHON.replace("'line'", "end='half'")
    assert await freeze(f'env -i /usr/bin/python3 -c "{program}"; :') == "half"
