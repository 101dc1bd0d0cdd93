import os
import platform
import subprocess
import sys

import msgspec
import pytest

from tidepool.client import TidepoolError
from tidepool.client.inputs import input_sources
from tidepool.client.job_file import JobFile, read_job_file
from tidepool.client.lint import lint
from tidepool.model.spec import GIB, JobSpec

FULL = """\
command = ["python3", "données.py", 7]
name = "sweep"
results = ["out/*.csv"]
array = 3
memory = "4GB"
disk = "10 gb"
cores = 2
labels = ["gpu"]
architecture = "arm64"
time_limit = "1h30m"
retries = 1
checkpoint_every = "15m"
checkpoint_signal = "usr1"
runtime = "process"

[env]
THREADS = 4
"""


@pytest.fixture
def read(tmp_path):
    def read(content):
        path = tmp_path / "job.toml"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_job_file(path)

    return read


def test_every_key_reaches_the_spec(read):
    assert read(FULL).spec() == JobSpec(
        command=("python3", "données.py", "7"),
        name="sweep",
        results=("out/*.csv",),
        env={"THREADS": "4"},
        array=3,
        memory=4 * GIB,
        disk=10 * GIB,
        cores=2,
        labels=("gpu",),
        architecture="aarch64",
        time_limit=5400,
        retries=1,
        checkpoint_every=900,
        checkpoint_signal="SIGUSR1",
    )


def test_a_command_alone_gets_the_default_size_and_the_architecture_of_hosts(read, monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "arm64")
    spec = read('command = ["true"]').spec()
    assert (spec.memory, spec.disk) == (2 * GIB, 6 * GIB)
    assert msgspec.to_builtins(spec)["architecture"] == "x86_64"  # spelt out, for an older broker


@pytest.mark.parametrize("line_end", ["\r\n", "\r"])
def test_a_file_saved_on_windows_reads_like_any_other(read, line_end):
    assert read(FULL.replace("\n", line_end).encode("utf-8-sig")) == read(FULL)


@pytest.mark.parametrize("size", ["2GB", "2 gb", "2G", "2GiB", "2048MB", "2 Gigabytes"])
def test_sizes_have_many_spellings(read, size):
    assert read(f'memory = "{size}"').memory == 1 << 31


@pytest.mark.parametrize(
    ("line", "advice"),
    [
        ('memroy = "2GB"', "`memory`"),
        ('checkpoint-every = "2m"', "`checkpoint_every`"),
        ("memory = 2048", "no unit"),
        ("time_limit = 60", "no unit"),
        ("memory = 2GB", 'memory = "2GB"'),
        ("```toml", "Remove the lines"),
        ('time_limit = "1:30"', "not a duration"),
        ('command = "./run.sh --fast"', "[brackets]"),
        ("command = []", "must name a program"),
        ("array = 0", "from 1 to"),
        ('results = ["../secrets"]', "inside the job's directory"),
        ('checkpoint_signal = "KILL"', "SIGUSR1"),
        ('inputs = [""]', "empty"),
        ("env = { RATE = 1.10 }", "text in quotes"),
    ],
)
def test_a_mistake_is_refused_with_its_line_and_a_remedy(read, line, advice):
    with pytest.raises(TidepoolError, match="line 3") as refusal:
        read(f'# A job\nname = "x"\n{line}\n')
    assert advice in refusal.value.message


def test_a_flag_can_narrow_the_campuses_of_the_file_but_not_widen_them(read):
    job = read('campuses = ["north", "south"]')
    assert job.overridden_by(JobFile()).campuses == ("north", "south")
    assert job.overridden_by(JobFile(campuses=("south",))).campuses == ("south",)
    with pytest.raises(TidepoolError, match="To allow 'east'"):
        job.overridden_by(JobFile(campuses=("north", "east")))


def test_flags_win_and_add_to_variables_and_inputs(read, tmp_path):
    job = read(
        'command = ["a"]\nretries = 3\ncores = 2\nlabels = ["x"]\n'
        'inputs = ["run.sh", "data.csv"]\nenv = { A = "1", B = "2" }'
    ).overridden_by(JobFile(retries=0, labels=("y",), env={"B": "3"}, inputs=("other/data.csv",)))
    assert (job.command, job.retries, job.cores, job.labels) == (("a",), 0, 2, ("y",))
    assert job.env == {"A": "1", "B": "3"}
    assert job.inputs == (str(tmp_path / "run.sh"), "other/data.csv")


@pytest.mark.parametrize(
    ("written", "name", "source"),
    [("a b/é.txt", "é.txt", "a b/é.txt"), ("a b", "a b", "a b"), ("a b/", ".", "a b"), (".", ".", "")],
)
def test_inputs_start_from_the_files_folder_and_land_under_their_base_names(
    read, tmp_path, written, name, source
):
    (tmp_path / "a b").mkdir()
    (tmp_path / "a b/é.txt").touch()
    assert dict(input_sources(read(f'inputs = ["{written}"]').inputs)) == {name: tmp_path / source}


def test_a_missing_input_is_named(tmp_path):
    with pytest.raises(TidepoolError, match=r"absent\.dat"):
        input_sources([tmp_path / "absent.dat"])


@pytest.mark.parametrize(
    ("text", "warning"),
    [
        ('command = ["./good.sh"]', None),
        ('command = ["sh", "-c", "./made-later"]', None),
        ('command = ["sh", "plain.sh"]', None),
        ('command = ["./windows.sh"]', "dos2unix"),
        ('command = ["bash", "windows.sh"]', "dos2unix"),
        ('command = ["bash", "-eo", "pipefail", "windows.sh"]', "dos2unix"),
        ('command = ["sh", "-c", "exec ./windows.sh $TIDEPOOL_TASK"]', "dos2unix"),
        ('command = ["env", "A=1", "/bin/bash", "/work/windows.sh"]', "dos2unix"),
        ('command = ["./marked.sh"]', "dos2unix"),
        ('command = ["sh", "-c", "run | tee log"]', None),
        ('command = ["sh", "-c", "run | tee -a log; exit 85"]', None),
        ('command = ["sh", "-c", "run | tee log; exit 85"]', "tee -a"),
        ('command = ["sh", "-c", "run | tee log"]\ncheckpoint = "exit"', "tee -a"),
        ('command = ["./plain.sh"]', "chmod +x"),
        ('command = ["good.sh"]', "write ./good.sh"),
        ('command = ["./absent.sh"]', "not among the inputs"),
        ('command = ["python3 run.py"]', "each word apart"),
        ('command = ["true"]\n[env]\nA = "1"\nmemory = "8GB"', "move it above"),
    ],
)
@pytest.mark.parametrize("inputs", [["."], ["good.sh", "windows.sh", "marked.sh", "plain.sh"]])
def test_a_slip_that_would_show_only_on_a_host_is_pointed_out(read, tmp_path, inputs, text, warning):
    scripts = {"good": "#!/bin/sh\n", "windows": "#!/bin/sh\r\n", "marked": "\ufeff#!/bin/sh\n", "plain": ":"}
    for name, script in scripts.items():
        (tmp_path / f"{name}.sh").write_bytes(script.encode())
        (tmp_path / f"{name}.sh").chmod(0o644 if name == "plain" else 0o755)
    problems = list(lint(read(f"inputs = {inputs}\n{text}")))
    assert [warning in problem for problem in problems] == ([True] if warning else [])


@pytest.mark.parametrize(
    ("command", "named"),
    [
        ("bash -e outer", "inner"),
        ("bash mixed", "mixed"),
        ("timeout 9 ./fit.py", "fit.py"),
        ("python3 ./fit.py table", ""),
        ("bash -c ./mix${X}ed", "mixed"),
        ("bash in$X", "inner"),
        ("cat ta$X", ""),
        ("bash -c ./$X", "mixed"),
    ],
)
def test_windows_line_ends_are_found_only_where_they_do_harm(read, tmp_path, command, named):
    files = {"outer": "source inner\n", "inner": "a=1\r\n", "mixed": "#!/bin/sh\ndate >out\r\n"}
    for name, text in (files | {"fit.py": "#!/usr/bin/env python3\r\n", "table": "a,b\r\n"}).items():
        (tmp_path / name).write_bytes(text.encode())
    problems = lint(read(f'inputs = ["."]\ncommand = {command.split()}'))
    assert [problem.split()[0] for problem in problems] == named.split()


@pytest.mark.parametrize(("written", "advice"), [("*.dat", "no wildcards"), ("data\\a.dat", "with /")])
def test_an_input_in_another_systems_spelling_gets_the_cause(tmp_path, written, advice):
    with pytest.raises(TidepoolError, match=advice):
        input_sources([tmp_path / written])


def test_accented_inputs_and_results_are_found_under_an_ascii_locale(tmp_path):
    (tmp_path / "données").touch()
    (tmp_path / "job.toml").write_text('inputs = ["données"]\nresults = ["données", "donn?es"]', "utf-8")
    script = """
import pathlib
from tidepool.client.inputs import input_sources
from tidepool.client.job_file import read_job_file
from tidepool.files.results import pack_results
job = read_job_file(pathlib.Path("job.toml"))
print(len(input_sources(job.inputs)), pack_results(pathlib.Path(), job.results).missing)
"""
    ascii_only = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0"}
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=ascii_only) == b"1 ()\n"
