"""Jobs that wait for others and read their results, on a real pool."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.files.test_bundles import write
from tidepool.client import JobSpec, TidepoolError


def until(client, job, state):
    return next(view for view in client.watch(job, timeout=120) if view.state == state)


def test_three_stages_pass_results_on_and_a_rerun_lets_the_last_go_on(run, submit, client, tmp_path):
    write(tmp_path, {"parts.csv": b"n\n0\n1\n2\n", "bad": b"1"})
    make = "mkdir parts; for n in 0 1 2; do yes $n | head -c 3M >parts/$n; done"
    first = submit("--", "sh", "-c", make)
    work = "ls >seen; test {n} != $(cat bad) && head -c $((2 + {n} * 400000)) {n} >out"
    second = submit(
        "--each", "parts.csv", "-i", "bad", "-i", f"job:{first}/parts/{{n}}", "--", "sh", "-c", work
    )
    last = submit(
        "--data", f"job:{second}", "--", "sh", "-c", f"cd /data/{second}; cat */seen; ls; cat */out | uniq -c"
    )
    assert client.status(last).reason_code in ("waiting_for_jobs", "dependency_failed")
    assert f"{second}.1" in until(client, last, "held").reason
    client.wait(second, timeout=120)
    for needed in (second, f"{second}.0"):
        assert f"{last} still needs" in run("remove", needed, check=False).stderr

    write(tmp_path, {"bad": b"none"})
    run("rerun", second, "-i", "bad")
    run("wait", last)
    expected = f"0 bad seen 1 bad seen 2 bad seen {second}.0 {second}.1 {second}.2 1 0 200001 1 400001 2"
    assert run("logs", last).stdout.split() == expected.split()
    assert len(client.history(last).instances) == 1
    run("remove", first, second)


def test_a_result_is_an_input_like_any_other_even_if_it_is_a_link(run, submit, client, tmp_path):
    make = "mkdir out; echo model >v7; ln -s v7 best; ln -s ../v7 out/far; echo x >out/a; ln -s a out/near"
    array = submit("--array", 2, "--", "sh", "-c", make)
    inputs = ("-i", f"job:{array}.0/best", "-i", f"job:{array}/{array}.1/out")
    child = submit(*inputs, "--", "sh", "-c", "cat best out/far; readlink out/near; ls; echo more >>best")
    run("wait", child)
    assert run("logs", child).stdout == "model\nmodel\na\nbest\nout\n"
    assert client.fetch(child, tmp_path) == ["best"]


def test_a_path_that_the_parent_did_not_make_fails_the_child_by_name(run, submit, client):
    parent = submit("--", "touch", "right")
    view = client.wait(submit("-i", f"job:{parent}/wrong", "--", "true"), timeout=120)
    assert view.state == "failed" and f"'wrong' is not among the results of {parent}" in view.reason
    assert len(client.history(view.id).instances) == 1
    run("wait", run("rerun", view.id, "-i", f"job:{submit('--', 'touch', 'wrong')}/wrong").stdout.strip())
    assert {host.state for host in client.hosts()} == {"ready"}


def test_each_job_of_an_array_reads_its_own_parent(run, submit):
    first = submit("--array", 2, "--", "sh", "-c", "echo from $TIDEPOOL_TASK >out")
    run("wait", second := submit("--array", 2, "-i", f"job:{first}.{{task}}/out", "--", "cat", "out"))
    assert run("logs", second).stdout == "from 0\nfrom 1\n"
    for path, cause in (("out", "is an array"), (f"{first}.2/out", "no job"), ("*/out", "wildcards")):
        assert cause in run("submit", "-i", f"job:{first}/{path}", "--", "true", check=False).stderr


def test_the_example_counts_the_primes(run, shared_pool):
    script, path = Path(__file__).parents[2] / "examples/workflow/submit.sh", Path(sys.executable).parent
    own = {"TIDEPOOL_CONFIG": str(shared_pool.client_file), "PATH": f"{path}:{os.environ['PATH']}"}
    run("wait", last := subprocess.check_output([script], env=os.environ | own, text=True).strip())
    assert run("logs", last).stdout == "9592\n"


def test_a_row_that_has_a_parents_result_open_goes_on_after_a_loss_and_a_resume(client, shared_pool):
    parent = client.submit(JobSpec(("sh", "-c", "seq 40 >steps")))
    loop = f"while read n; do echo {{name}}$n >>out; sleep 0.2; done </data/{parent}/steps; cat steps >>out"
    array = client.submit(
        JobSpec(("sh", "-c", loop), checkpoint_every=1.0),
        each=[{"name": "a"}],
        inputs=[f"job:{parent}/steps"],
        data=[f"job:{parent}"],
    )
    saved = next(view for view in client.watch(f"{array}.0", timeout=120) if view.saved_checkpoint)
    resumed = client.rerun(array, resume=True)
    shared_pool.kill(saved.host)
    shared_pool.start(saved.host)
    for job in (f"{array}.0", f"{resumed}.0"):
        lines = client.read(client.wait(job, timeout=120), "out").decode().split()
        assert lines == [f"{name}{step}" for name in ("a", "") for step in range(1, 41)]
    assert client.history(f"{array}.0").instances[-1].resumed_from


def test_one_rerun_of_a_cancelled_sweep_lets_its_children_go_on(run, submit, client, tmp_path):
    write(tmp_path, {"t.csv": b"n\n" + b"1\n" * 5, "seconds": b"600"})
    parent = submit("--each", "t.csv", "-i", "seconds", "--", "sh", "-c", "sleep $(cat seconds); echo {n}")
    child = submit("--array", 2, "--after", parent, "--", "true")
    run("cancel", parent)
    until(client, child, "held")
    assert f"2 held; it needs {parent}." in run("status").stdout
    write(tmp_path, {"seconds": b"0"})
    run("rerun", parent, "-i", "seconds")
    run("wait", child)


@pytest.mark.parametrize("name", ["best.txt", "b*.txt"])
def test_a_declared_result_that_is_a_link_into_the_data_has_its_content(run, submit, tmp_path, name):
    (tmp_path / "ref" / "set").mkdir(parents=True)
    (tmp_path / "ref" / "set" / "a").write_text("best")
    script = "ln -s /data/ref/set/a best.txt; ln -s /data/ref/set chosen; ln -s /data/ref all.txt; :>a1"
    job = submit(
        "--data", "ref", *(f"--results={each}" for each in (name, "a*", "chosen")), "--", "sh", "-c", script
    )
    run("wait", job), run("fetch", job, "got")
    assert (tmp_path / "got/best.txt").read_text() == (tmp_path / "got/chosen/a").read_text() == "best"
    assert (tmp_path / "got/all.txt").is_symlink()


def test_an_input_that_was_linked_into_a_folder_stays_bare(run, submit, tmp_path):
    (tmp_path / "ref.fa").write_text("genome")
    script = "mkdir run; cd run; ln -s /data/ref.fa .; : >out"
    run("wait", job := submit("--data", "ref.fa", "--results=run/*", "--", "sh", "-c", script))
    run("fetch", job, "got")
    assert (tmp_path / "got/run/ref.fa").is_symlink()


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="882: it looks like an input")
def test_a_chosen_folder_that_a_glob_matches_beside_other_files_has_its_content(run, submit, tmp_path):
    write(tmp_path, {"ref/set/a": b"best"})
    script = "ln -s /data/ref/set best; : >best.log"
    run("wait", job := submit("--data", "ref", "--results=best*", "--", "sh", "-c", script))
    run("fetch", job, "got")
    assert (tmp_path / "got/best/a").read_text() == "best"


def test_a_wait_for_the_third_stage_ends_when_the_first_fails(run, submit):
    stages = [submit("--", "false")]
    stages += (submit("--after", stages[-1], "--", "true") for _ in range(2))
    done = run("wait", stages[2], "--fail-if-held", "--timeout", "90s", check=False)
    assert done.returncode == 1 and f"waits for {stages[1]}, which is held" in done.stderr
    run("cancel", *stages[1:])


def test_empty_software_is_not_the_working_folder(run, client):
    assert "--software is empty" in run("submit", "--software", "", "--", "true", check=False).stderr
    with pytest.raises(TidepoolError, match="empty"):
        client.submit(JobSpec(("true",)), software="")
