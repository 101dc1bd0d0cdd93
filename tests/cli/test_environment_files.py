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
