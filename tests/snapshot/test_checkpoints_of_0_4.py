"""A job that was saved as files starts again under snapshots, and no line of its listed logs is destroyed."""

from dataclasses import replace

import pytest

from tidepool.drivers.sandbox.emptied_logs import Logs
from tidepool.drivers.snapshot import old_logs
from tidepool.drivers.snapshot.old_logs import EARLIER, LIST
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


@pytest.mark.parametrize("listed", ["/work/log", "appended 1 /work/log", "seen 50 /work/log"])
async def test_a_job_that_adds_to_its_log_succeeds_and_never_sees_the_list(resumed, listed):
    result = await resumed(listed, f"echo a | tee -a log; {MOVE}; ls -A >&2")
    assert (result.outcome, result.stderr, result.files) == (SUCCESS, "log\n", {"log": b"old\na\n"})


@pytest.mark.parametrize(
    ("listed", "script", "log"),
    [
        ("/work/log", f"(echo a; {MOVE}; echo b) | tee log", b"old\na\nb\n"),
        ("cut 2 /work/log", f"true | tee log; {MOVE}; echo a | tee log", b"old\na\n"),
        ("finished 1 /work/log", f"true | tee log; test -s log || exit; {MOVE}", b"old\n"),
    ],
)
async def test_tee_continues_a_listed_log_as_in_that_release(resumed, listed, script, log):
    result = await resumed(listed, script)
    assert (result.outcome, result.files) == (SUCCESS, {"log": log})


@pytest.mark.parametrize(
    ("kind", "script", "code"),
    [
        ("own", "echo new >log", 0),
        ("again", "echo new | tee log", 0),
        ("finished", "echo new | tee log", 0),
        ("finished", "true | /usr/bin/tee log", 1),
        ("appended", "echo new >log", 1),
        ("seen", "true >log; stat -c%s log", 1),
        ("seen", "true >log; wc -l <log; rm log", 1),
        ("seen", "true >log; cat log; echo new >>log", 1),
    ],
)
async def test_lines_that_the_job_destroys_are_kept_and_fail_it_unless_it_always_replaced_them(
    resumed, kind, script, code
):
    result = await resumed(f"{kind} 1 /work/log", f"{script}; {MOVE}", **{EARLIER: "older\n"})
    assert (result.outcome.exit_code, EARLIER in result.outcome.detail) == (code, bool(code))
    assert result.files[EARLIER] == b"older\n==> log, as 0.4.0 saved it <==\nold\n"


@pytest.mark.parametrize(("writing", "code"), [(">", 1), (">>", 0)])
async def test_a_job_that_empties_a_log_too_large_to_copy_fails(resumed, monkeypatch, writing, code):
    monkeypatch.setattr(old_logs, "MOST_BYTES", 10_000)
    result = await resumed("own 1 /work/log", f"{MOVE}; echo new {writing}log", log="old\n" * 5000)
    assert result.outcome.exit_code == code


async def test_no_path_on_the_list_leads_out_of_the_jobs_directory(resumed, tmp_path):
    (outside := tmp_path / "outside").touch()
    (tmp_path / "secret").write_text("secret\n")
    listed = f"seen 50 /work/log\nappended 1 /work/{'../' * 30}{tmp_path}/secret"
    result = await resumed(listed, f"ln -sf {outside} log; {MOVE}; sleep 0.1")
    assert (outside.read_text(), result.files[EARLIER]) == ("", b"==> log, as 0.4.0 saved it <==\nold\n")


@pytest.mark.parametrize(("writing", "code"), [(">", 1), (">>", 0)])
async def test_the_logs_that_a_checkpoint_of_files_noted_are_still_watched(resumed, tmp_path, writing, code):
    (old := tmp_path / "old").mkdir()
    (old / "noted").write_text("old\n")
    Logs(old, old, ()).note(["/work/noted"])
    saved = {each.name: each.read_bytes() for each in old.iterdir()}
    result = await resumed("", f"echo new {writing}noted; {MOVE}; rm log; ls -A", **saved)
    assert (len(saved), result.outcome.exit_code, result.stdout) == (2, code, "noted\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2555: every refill would race with the script")
async def test_a_finished_stage_may_empty_its_log_again(resumed):
    assert (await resumed("finished 1 /work/log", f"true >log; {MOVE}")).outcome == SUCCESS
