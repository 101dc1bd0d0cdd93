"""The commands, on jobs that never start."""

import json
import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from tidepool.cli import MODULES, main
from tidepool.cli.text import printable, table
from tidepool.client import JobState
from tidepool.client.job_file import JobFile

STATUS_KEYS = "id state reason epoch host lab campus saved_checkpoint holders output_bytes exit_code"


@pytest.fixture
def run(ada, tmp_path, monkeypatch):
    (tmp_path / "client.toml").write_text(ada.config.to_toml())
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(tmp_path / "client.toml"))
    monkeypatch.chdir(tmp_path)

    def run(*args, exits=0):
        result = CliRunner().invoke(main, args, catch_exceptions=False)
        assert result.exit_code == exits, result.output
        return result

    return run


@pytest.fixture
def submit(run):
    return lambda *args: run("submit", *args, "--", "true").stdout.strip()


def test_submit_prints_only_the_id_and_keeps_the_command_as_typed(run, ada):
    result = run("submit", "--key", "k", "--", "prog", "--array", "5", "--", "-h")
    assert result.output == f"{next(ada.jobs()).id}\n"
    assert ada.spec(result.stdout.strip()).command == ("prog", "--array", "5", "--", "-h")
    again = run("submit", "--json", "--key", "k", "--command", "prog --array 5 -- '-h'")
    assert json.loads(again.stdout)["id"] == result.stdout.strip()


def test_every_key_of_a_job_file_is_a_flag(run):
    usage = run("submit", "--help").stdout
    unlisted = [key for key in JobFile.__struct_fields__ if f"--{key.replace('_', '-')}" not in usage]
    assert unlisted == ["checkpoint_signal", "restart_files"]  # which are accepted, and ignored


def test_a_converted_file_that_asks_for_mail_runs_in_a_pool_without_any(run, ada, tmp_path):
    (tmp_path / "job.sh").write_text("#!/bin/sh\n#SBATCH --mail-type=END\ntrue\n")
    (tmp_path / "job.toml").write_text(run("convert", "job.sh").stdout)
    submitted = run("submit", "job.toml")
    assert "will send none" in submitted.stderr and "end" in ada.spec(submitted.stdout.strip()).notify
    assert "cannot send" in run("submit", "--notify", "end", "--", "true", exits=1).stderr


def test_workdir_is_a_key_and_a_flag(run, submit, ada, tmp_path):
    (tmp_path / "job.toml").write_text('workdir = "/home/ada/fit"')
    assert ada.spec(submit("job.toml")).workdir == "/home/ada/fit"
    assert "needs /usr" in run("submit", "--workdir", "/usr/x", "--", "true", exits=1).stderr


def test_a_crowd_that_follows_output_is_told_to_ask_less_often(submit, ada):
    job = submit()
    assert max(ada.tail(job).ask_again_in for _ in range(300)) > 0.5


def test_flags_win_over_the_job_file(submit, ada, tmp_path):
    (tmp_path / "job.toml").write_text('command = ["false"]\nmemory = "1GB"\ndisk = "1GB"')
    spec = ada.spec(submit("job.toml", "--memory", "3 gb", "-e", "A=b=c", "--labels", "x,y"))
    assert (spec.command, spec.memory, spec.disk) == (("true",), 3 << 30, 1 << 30)
    assert (spec.env, spec.labels) == ({"A": "b=c"}, ("x", "y"))


@pytest.mark.parametrize(
    ("args", "exits", "advice"),
    [
        (["submit"], 1, "no command"),
        (["submit", "python3", "run.py"], 2, "submit -- python3 run.py"),
        (["submit", "--memory", "2048", "--", "true"], 2, "no unit"),
        (["submit", "-i", "absent", "--", "true"], 1, "'absent' does not exist"),
        (["submit", "--key", "\udcff", "--", "true"], 1, "UTF-8"),
        (["status", "../pool"], 1, "not a job id"),
        (["stauts"], 2, "status"),
    ],
)
def test_a_mistake_gets_a_remedy_and_submits_nothing(run, ada, args, exits, advice):
    result = run(*args, exits=exits)
    assert advice in result.stderr
    assert (result.stdout, list(ada.jobs())) == ("", [])


def test_overload_exits_3_with_the_reason(run, ada):
    result = run("submit", "--array", "10001", "--", "true", exits=3)
    assert "limit is 10,000" in result.stderr
    assert (result.stdout, list(ada.jobs())) == ("", [])


def test_status_has_its_keys_and_says_why_a_job_waits(run, submit):
    array = submit("--array", "2")
    for job in (submit(), array, f"{array}.1"):
        status = json.loads(run("status", job, "--json").stdout)
        assert set(STATUS_KEYS.split()) <= set(status)
        assert (status["id"], status["state"]) == (job, "queued")
        assert status["reason"] and status["reason"] in run("status", job).stdout


def test_a_listing_says_when_it_is_cut_short(run, submit):
    array = submit("--array", "60")
    assert "first 50" in run("status", array, "--tasks").stderr
    assert len(json.loads(run("status", array, "--tasks", "--json").stdout)) == 60


def test_one_command_controls_a_whole_array(run, submit, ada):
    array = submit("--array", "1000")
    run("cancel", f"{array}.7")
    assert "999 jobs held" in run("hold", array).stderr
    assert "999 held" in run("wait", array, "--timeout", "10ms", exits=124).stderr
    assert "not over" in run("remove", array, exits=1).stderr
    run("release", array, "--memory", "4GB")
    assert ada.status(f"{array}.5").needs.memory == 4 << 30
    assert ada.status(array).counts == {JobState.QUEUED: 999, JobState.CANCELLED: 1}
    run("cancel", array)
    assert "1,000 cancelled" in run("wait", array, exits=1).stderr
    assert "1,000 cancelled" in run("status", array, "--watch").stdout
    run("remove", array)
    assert run("status").stdout == "No jobs.\n"


def test_one_unknown_job_does_not_spare_the_rest(run, submit, ada):
    job = submit()
    assert "999999" in run("cancel", "999999", job, exits=1).stderr
    assert ada.status(job).state is JobState.CANCELLED


def test_fetch_refuses_a_job_that_is_not_over(run, submit):
    assert "queued" in run("fetch", submit(), exits=1).stderr


def test_users_text_is_shown_and_never_obeyed(run, submit):
    name = "[bold red]x[/] {0} %s"
    job = submit("--name", name)
    assert name in run("status").stdout
    assert name in run("status", job).stdout
    assert printable("a\x1b[2J\n\x9b\u202eé") == r"a\x1b[2J\n\x9b\u202eé"
    assert table(["NAME"], [["\x1b]0;title\x07"]]).splitlines()[1].isprintable()


def test_the_shell_completes_commands_and_job_ids(run, submit):
    job = submit()
    assert "_TIDEPOOL_COMPLETE" in run("completion", "zsh").stdout
    for typed, expected in (("tidepool sub", "submit"), ("tidepool logs ", job)):
        words = {"COMP_WORDS": typed, "COMP_CWORD": str(typed.count(" "))}
        result = CliRunner().invoke(main, env={"_TIDEPOOL_COMPLETE": "bash_complete", **words})
        assert result.stdout == f"plain,{expected}\n"


@pytest.mark.parametrize("name", MODULES)
def test_every_command_has_help(name):
    result = CliRunner().invoke(main, [name, "--help"])
    assert (result.exit_code, result.stdout.split()[:3]) == (0, ["Usage:", "tidepool", name])


@pytest.mark.parametrize("args", [["status"], ["submit", "--", "true"], ["pool"], ["hosts"]])
def test_client_commands_import_no_heavy_library(run, args):
    command = [sys.executable, "-X", "importtime", "-m", "tidepool.cli", *args]
    report = subprocess.run(command, env=os.environ, capture_output=True, text=True, check=True).stderr
    imported = {line.rpartition("|")[2].strip() for line in report.splitlines()}
    assert "click" in imported
    assert not imported & {"aiohttp", "asyncio", "numpy", "cryptography", "rich", "zstandard"}
    assert not imported & {"difflib", "hashlib", "json"}
