"""An environment.yml on a real pool."""

from tests.channels import channel  # noqa: F401

SCRIPT = 'import os, one; print(one.NAME, *map(os.getenv, ["FROM_SCRIPT", "KEPT", "GIVEN", "GRIDS", "LANG"]))'


def test_a_job_runs_in_its_activated_environment(run, submit, channel, tmp_path):  # noqa: F811
    script = "set -- other; echo noise; [[ a ]] && export FROM_SCRIPT=$CONDA_PREFIX/share GRIDS=tool"
    channel.add("tool", "1", {"etc/conda/activate.d/tool.sh": script})
    channel.add_wheel("one", "1", {"one.py": "NAME = 'one'"})
    (tmp_path / "e.yml").write_text(
        "dependencies: [tool, pip: [one]]\nvariables: {KEPT: 1.10, GIVEN: file, LANG: C}"
    )
    words = ("--software", "e.yml", "-e", "GIVEN=job", "-e", "GRIDS=own", "--", "python", "-c", SCRIPT)
    for job in (submit(*words), submit("--checkpoint=exit", *words)):
        run("wait", job)
        assert run("logs", job).stdout == "one /software/share 1.10 job own C\n"


def test_variables_that_a_shell_would_drop_reach_the_job(run, submit, channel, tmp_path):  # noqa: F811
    (tmp_path / "e.yml").write_text("dependencies: [python]\nvariables: {A: b}")
    given = ["model.rate=0.5", "run-id=7", "RANDOM=1", "IFS=,"]
    run("wait", job := submit("--software", "e.yml", *(f"-e{each}" for each in given), "--", "env"))
    assert set(given) <= set(run("logs", job).stdout.splitlines())


def test_an_environment_with_nothing_to_activate_needs_no_shell(run, submit, client, channel, tmp_path):  # noqa: F811
    (tmp_path / "e.yml").write_text("dependencies: [python]")
    run("wait", job := submit("--software", "e.yml", "--", "printenv", "CONDA_PREFIX"))
    assert (run("logs", job).stdout, client.spec(job).activates) == ("/software\n", False)
