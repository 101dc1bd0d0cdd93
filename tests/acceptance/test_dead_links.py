"""A declared result that is a link must lead to something."""

CASES = {
    "ln -s /scratch/run/a.out .": "failed",
    "touch a.out /tmp/b.out; ln -s /tmp/b.out .": "failed",
    "ln -s /data/ref/absent a.out": "failed",
    "ln -s /data/ref/there a.out": "succeeded",
    "ln -s /usr/bin/env a.out": "succeeded",
    "ln -s /dev/null a.out": "succeeded",
    "mkdir a.out; ln -s /tmp/gone a.out": "succeeded",
}


def test_one_dead_link_among_a_patterns_matches_fails_the_job(up, tmp_path):
    (tmp_path / "ref").mkdir()
    (tmp_path / "ref/there").touch()
    world = up(labs=2)
    flags = "--results", "*.out", "--data", tmp_path / "ref"
    jobs = {script: world.submit(*flags, "--", "sh", "-c", script) for script in CASES}
    ends = {script: world.status(job, lambda view: view.is_over).state for script, job in jobs.items()}
    assert ends == CASES
