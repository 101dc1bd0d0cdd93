"""A job that 0.4.0 saved starts again under snapshots, and no line of its listed logs is destroyed."""

import os
from dataclasses import replace

import pytest

from tidepool.drivers.snapshot.old_logs import copies
from tidepool.drivers.snapshot.old_logs.copies import EARLIER, LIST
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
MOVE = "touch waiting; while [ -e waiting ]; do sleep 0.01; done"


@pytest.fixture
def resumed(start, monkeypatch):
    """Runs a script from a checkpoint with that list and a one-line `log`, and restores it at each MOVE."""
    real = SnapshotRuntime.start
    monkeypatch.setattr(
        SnapshotRuntime, "start", lambda self, launch: real(self, replace(launch, checkpoint=3))
    )

    async def resumed(listed, script, **files):
        job = await start(script, inputs={LIST: f"{listed}\n", "log": "old\n"} | files)
        while await job.at_move():
            await job.restore(await job.save())
            job.go_on()
        assert job.saves
        return await job.finish()

    return resumed


@pytest.mark.parametrize(
    ("listed", "script", "log"),
    [
        ("/work/log", f"(echo a; {MOVE}; echo b) | tee log", "old a b"),
        ("/work/log", f"({MOVE}; echo a) | tee -i ./log /dev/null", "old a"),
        ("/work/log", f"{MOVE}; echo a | tee log", "old a"),
        ("cut 2 /work/log", f"true | tee log; {MOVE}; echo a | tee log", "old a"),
        ("/work/log", f"echo a | tee log; {MOVE}; [ $(wc -l <log) = 3 ] || exit 85", "old a a"),
        ("finished 1 /work/log", f"true | tee log; test -s log || exit; {MOVE}", "old"),
        ("seen 50 /work/log", f"true >log; {MOVE}; until [ -s log ]; do sleep 0.01; done", "old"),
        ("appended 1 /work/log", f"echo a >>log; {MOVE}", "old a"),
        ("own 1 /work/log", f"echo old >log; {MOVE}; echo a >>log", "old a"),
    ],
)
async def test_the_job_finds_its_log_as_it_would_have_in_that_release(resumed, listed, script, log):
    result = await resumed(listed, f"{script}; ls -A >&2; xargs <log >&2")
    assert (result.outcome, result.stderr, list(result.files)) == (SUCCESS, f"log\n{log}\n", ["log"])


async def test_the_log_of_a_last_stage_with_nothing_to_do_is_whole_among_the_results(resumed):
    result = await resumed("seen 50 /work/log", f"{MOVE}; exec true >log")
    assert (result.outcome, result.files) == (SUCCESS, {"log": b"old\n"})


async def test_a_tee_of_any_other_file_is_the_real_one(resumed):
    result = await resumed("/work/log", f"{MOVE}; echo a | tee log two; echo b | tee one", one="1", two="2")
    assert result.files == {"log": b"old\na\n", "one": b"b\n", "two": b"a\n"}


@pytest.mark.parametrize(
    ("kind", "writing", "code"),
    [
        ("finished", "| tee log", 0),
        ("again", "| tee log", 0),
        ("own", ">log", 0),
        ("seen", ">log", 0),
        ("appended", ">log", 1),
        ("interrupted", ">log", 1),
    ],
)
async def test_lines_that_the_job_replaces_are_kept_beside_those_kept_before(resumed, kind, writing, code):
    result = await resumed(f"{kind} 1 /work/log", f"echo new {writing}; {MOVE}", **{EARLIER: "older\n"})
    assert (result.outcome.exit_code, EARLIER in result.outcome.detail) == (code, bool(code))
    assert result.files == {"log": b"new\n", EARLIER: b"older\n==> log, as 0.4.0 saved it <==\nold\n"}


@pytest.mark.parametrize(("writing", "code"), [(">", 1), (">>", 0)])
async def test_a_job_that_empties_a_log_too_large_to_copy_fails(resumed, monkeypatch, writing, code):
    monkeypatch.setattr(copies, "MOST_BYTES", 10_000)
    result = await resumed("own 1 /work/log", f"{MOVE}; echo new {writing}log", log="old\n" * 5000)
    assert result.outcome.exit_code == code


async def test_no_path_on_the_list_leads_out_of_the_jobs_directory(resumed, tmp_path):
    (outside := tmp_path / "outside").touch()
    (tmp_path / "secret").write_text("secret\n")
    listed = f"seen 50 /work/log\nappended 1 /work/{'../' * 30}{tmp_path}/secret"
    result = await resumed(listed, f"ln -sf {outside} log; {MOVE}; sleep 0.1")
    assert (result.outcome, outside.read_text(), EARLIER in result.files) == (SUCCESS, "", False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2555: a `stat` leaves no trace")
async def test_a_script_does_not_succeed_with_the_size_of_a_log_that_it_has_just_emptied(resumed):
    result = await resumed("seen 50 /work/log", f"{MOVE}; {{ true; stat -c%s log >&2; }} >log")
    assert result.outcome != SUCCESS or result.stderr == "4\n"


async def test_nor_with_what_it_read_of_one_that_it_later_removes(resumed, tmp_path):
    if os.statvfs(tmp_path).f_flag & os.ST_NOATIME:
        pytest.skip("this disk keeps no record of reads")
    result = await resumed("seen 50 /work/log", f"{MOVE}; {{ true; cat log >&2; }} >log; sleep 6; rm log")
    assert result.outcome != SUCCESS or result.stderr == "old\n"


async def test_a_finished_stages_log_that_is_removed_and_made_again_gets_its_lines_back(resumed):
    result = await resumed("seen 50 /work/log", f"{MOVE}; rm -f log; true >log")
    assert (result.outcome, result.files) == (SUCCESS, {"log": b"old\n"})


async def test_a_finished_stages_log_is_whole_when_the_script_reads_it_at_once(resumed, tmp_path):
    if os.statvfs(tmp_path).f_flag & os.ST_NOATIME:
        pytest.skip("this disk keeps no record of reads")
    result = await resumed("seen 50 /work/log", f"{MOVE}; {{ true; cat log >&2; }} >log")
    assert result.outcome != SUCCESS or result.stderr == "old\n"


async def test_a_log_that_a_slow_tee_has_emptied_is_not_refilled_before_it_writes(resumed):
    slow = (
        "mkdir /tmp/bin; printf 'sleep 0.3; /usr/bin/realpath \"$@\"' >/tmp/bin/realpath; chmod +x /tmp/bin/*"
    )
    result = await resumed("finished 1 /work/log", f"{slow}; echo new | PATH=/tmp/bin:$PATH tee log; {MOVE}")
    assert result.files["log"] == b"new\n"


async def test_the_lines_of_a_log_that_is_sized_while_empty_are_kept(resumed):
    result = await resumed("seen 50 /work/log", f"{MOVE}; {{ true; stat -c%s log >&2; }} >log")
    assert (result.outcome, result.files) == (SUCCESS, {"log": b"old\n"})
