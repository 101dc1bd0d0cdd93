"""A rerun of an array whose client, like that of 0.5.0, recorded no input's folder."""

from tests.files.test_bundles import write
from tidepool.client import JobSpec
from tidepool.files.excerpts import entry_name
from tidepool.model.spec import Excerpt


def test_a_rows_folder_of_unknown_origin_is_not_mixed_with_a_new_one(run, client, tmp_path):
    bundle = client.upload([write(tmp_path / entry_name("in/"), {"bad": b""})])
    own = Excerpt("in/", bundle=bundle, size=bundle.size)
    write(tmp_path / "in", {"good": b""})
    client.wait(job := client.submit(JobSpec(("sh", "-c", "ls; false"), excerpts=(own,))), timeout=120)
    assert run("logs", job).stdout == "bad\n"
    assert "Name the mended files" in run("rerun", job, "-i", "in/", check=False).stderr
