"""The commands as a researcher uses them, on a real pool."""

import json
from contextlib import closing
from functools import partial

import pytest

from tests.exits import exit_after
from tidepool.client import Client, Code, JobSpec, TidepoolError
from tidepool.client.transport import Transport
from tidepool.client.vault import upload_inputs


@pytest.fixture
def pool(shared_pool):
    return shared_pool


def test_a_job_file_goes_in_and_exact_output_and_results_come_back(run, tmp_path):
    for name in ("my project/données/a", "my project/more/b", "elsewhere/c"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(name[-1])
    (tmp_path / "my project/job.toml").write_text(
        'inputs = ["données", "more/"]\n'
        "command = ['sh', '-c', '''cat données/a b c > sum; printf '\\377\\033[0m\\r'; "
        "head -c 9000000 /dev/zero; echo oops >&2''']"
    )
    job = run("submit", "my project/job.toml", "-i", "elsewhere/").stdout.strip()
    run("wait", job)
    assert run("logs", job, text=False).stdout == b"\xff\x1b[0m\r" + bytes(9_000_000)
    assert run("logs", job, "-f", "--stderr").stdout == "oops\n"
    assert "exited with code 0" in run("history", job).stdout

    (tmp_path / "sum").write_text("mine")
    assert run("fetch", job, check=False).returncode == 1
    assert (tmp_path / "sum").read_text() == "mine"
    run("fetch", job, "--overwrite")
    assert (tmp_path / "sum").read_text() == "abc"


def test_a_sweep_is_summed_up_fetched_and_has_its_failures_run_again(run, tmp_path):
    script = "echo $TIDEPOOL_TASK | tee number; exit $((TIDEPOOL_TASK % 2))"
    array = run("submit", "--array", 4, "--", "sh", "-c", script).stdout.strip()
    assert run("logs", array, "-f").stdout == "0\n1\n2\n3\n"
    waited = run("wait", array, "--json", check=False)
    assert (waited.returncode, json.loads(waited.stdout)["counts"]) == (1, {"succeeded": 2, "failed": 2})
    assert f"{array}.3" in run("status", array).stdout
    assert len(json.loads(run("history", array, "--json").stdout)) == 4
    assert run("logs", array, "--state", "failed").stdout == "1\n3\n"
    fetched = run("fetch", array, "out", check=False)
    assert fetched.returncode == 1 and f"({array}.1, {array}.3)" in fetched.stderr
    assert sorted(each.name for each in (tmp_path / "out").iterdir()) == [f"{array}.0", f"{array}.2"]
    assert "may be torn" in run("fetch", array, "out", "--partial").stderr
    assert (tmp_path / f"out/{array}.3/number").read_text() == "3\n"
    assert "matches absent" in run("fetch", f"{array}.0", "--only", "absent", check=False).stderr
    assert (tmp_path / f"out/{array}.2/number").read_text() == "2\n"
    assert run("logs", "-f", run("rerun", array).stdout.strip()).stdout == "1\n3\n"


def test_a_link_among_one_jobs_results_does_not_lead_the_fetch_of_an_array_elsewhere(run, tmp_path):
    (elsewhere := tmp_path / "elsewhere").mkdir()
    array = run("submit", "--array", 1, "--", "touch", "made").stdout.strip()
    linker = run("submit", "--", "ln", "-s", elsewhere, f"{array}.0").stdout.strip()
    for job in (array, linker):
        run("wait", job)
    run("fetch", linker, "out")
    assert "Remove the link" in run("fetch", array, "out", check=False).stderr
    assert not any(elsewhere.iterdir())


def test_live_output_is_marked_and_kept_apart_from_what_is_committed(run, pool):
    script = (
        exit_after("echo saved; until [ -e $TIDEPOOL_DUE ]; do sleep .05; done") + "; echo risky; sleep 999"
    )
    job = run(
        "submit", "--checkpoint=exit", "--checkpoint-every", "1s", "--", "sh", "-c", script
    ).stdout.strip()
    with Client(pool.client_file) as client:
        assert next(client.logs(job, follow=True)) == b"saved\n"
        while not client.tail(job, offset=6).data:
            pass
        holders = client.status(job).holders
    assert run("logs", job, "--live").stdout == "saved\n[not committed] risky\n"
    assert run("logs", job).stdout == "saved\n"
    status = run("status", job).stdout
    assert "checkpoint 1" in status
    assert holders and all(f"{each.host} (lab {each.lab})" in status for each in holders)
    assert "1 running" in run("pool").stdout
    assert "1/1" in run("hosts").stdout
    run("cancel", job)
    assert run("logs", job, "-f", "--live").stdout == "saved\n"
    assert "Copies" not in run("status", job).stdout


def test_watching_shows_each_state_and_ends_with_the_job(run):
    shown = run("status", run("submit", "--", "sleep", "1.5").stdout.strip(), "--watch").stdout
    states = [line.split()[1] for line in shown.splitlines() if line.startswith("State")]
    assert states[-1] == "succeeded" and "succeeded" not in states[:-1]


def test_an_administrator_sends_inputs_and_fetches_results_for_another_user(pool, tmp_path):
    (tmp_path / "given").write_text("hers")
    with Client(pool.client_file) as admin, Client(pool.client_file, as_user="grace") as acting:
        admin.admin.set_user("grace")
        admin.admin.set_user("mallory")
        job = acting.submit(JobSpec(("cp", "given", "made")), inputs=[tmp_path / "given"])
        assert acting.wait(job, timeout=120).user == "grace"
        acting.fetch(job, tmp_path / "out")
        assert (tmp_path / "out" / "made").read_text() == "hers"

        with closing(Transport(admin.admin.add_token("mallory"), as_user="grace")) as impostor:
            for attempt in (
                partial(impostor.request, "GET", f"/vault/jobs/{job}/results"),
                partial(upload_inputs, impostor, [("given", tmp_path / "given")]),
            ):
                with pytest.raises(TidepoolError) as refusal:
                    attempt()
                assert refusal.value.code is Code.FORBIDDEN
