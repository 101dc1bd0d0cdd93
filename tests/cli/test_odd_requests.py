"""Requests that are huge or hopeless get a quick and plain answer."""

import pytest

from tidepool.client import Client, JobSpec, TidepoolError
from tidepool.client.job_file import read_job_file
from tidepool.files.pack import pack_inputs
from tidepool.model.fleet import CampusPlan


@pytest.mark.parametrize("line", ["{} = 1", "[{}]", "env = {{ b = 1, {} = 1 }}"])
@pytest.mark.parametrize("part", ["a", ' "a" '])
def test_a_key_of_thousands_of_parts_is_refused_before_it_is_parsed(tmp_path, line, part):
    (tmp_path / "job.toml").write_text('command = ["true"]\n' + line.format(".".join([part] * 2000)))
    with pytest.raises(TidepoolError, match="line 2: a key has too many dots"):
        read_job_file(tmp_path / "job.toml")


def test_links_that_double_at_each_step_are_refused_early(tmp_path):
    for number in range(30):
        (tmp_path / str(number)).mkdir()
        for name in "ab":
            (tmp_path / str(number) / name).symlink_to(f"../{number + 1}")
    with pytest.raises(TidepoolError, match="links within links"):
        pack_inputs([("first", tmp_path / "0")])


def test_a_full_disk_a_huge_limit_a_strange_zone_and_jobs_that_never_ran(start_pool, tidepool, tmp_path):
    pool = start_pool(labs=1)
    with Client(pool.client_file) as client, open("/dev/full", "w") as full:
        array = client.submit(JobSpec(("echo", "hello"), array=1_000_000))
        client.wait(f"{array}.0")
        client.cancel(array)
        assert 0 < len(list(client.tasks(array, started=True))) < 100
        assert tidepool("logs", array, config=pool.client_file).stdout.startswith("hello\n")
        tidepool("fetch", array, tmp_path / "out", config=pool.client_file)
        tidepool("status", "--limit", 10**30, config=pool.client_file)
        options = {"capture_output": False, "stdout": full, "stderr": -1}
        done = tidepool("logs", f"{array}.0", config=pool.client_file, check=False, **options)
        assert (done.returncode, done.stderr) == (
            1,
            "Error: Cannot write the output: No space left on device.\n",
        )
        with pytest.raises(TidepoolError, match="not a time zone"):
            client.admin.apply_fleet([CampusPlan("campus1", timezone="Mars/Olympus")])
