"""What a Snakemake job would find at home's paths, in cases that need no pool."""

import os
import stat
from pathlib import Path

import pytest

from snakemake_executor_plugin_tidepool.environment import editable_folders
from snakemake_executor_plugin_tidepool.layout import Layout
from tests.files.test_bundles import write
from tidepool.model.spec import JobSpec


def laid_out(project, sent=(), editable=(), hidden=()):
    (layout := Layout(JobSpec(("true",)))).show(project, is_whole=True)
    for path in sent:
        layout.send(path)
    _, names, _, _ = layout.finish(set(hidden), set(), set(editable))
    return {Path("/", os.fsdecode(e.path)): "wire" if e.is_wire else stat.S_IFMT(e.mode) for e in names}


def test_an_editable_package_has_no_tripwire(tmp_path):
    write(
        tmp_path, dict.fromkeys(("repo/flow/Snakefile", "repo/own/a.py", "far/src/b/b.py", "far/c/c"), b"1")
    )
    write(tmp_path, {"env/lib/python3/site-packages/a.pth": f"{tmp_path}/repo\n{tmp_path}/far/src".encode()})
    kinds = laid_out(tmp_path / "repo/flow", editable=editable_folders(tmp_path / "env"))
    found = [kinds.get(tmp_path / name) for name in ("repo/own/a.py", "far/src", "far/c")]
    assert found == [stat.S_IFREG, None, "wire"]


@pytest.mark.parametrize("hidden", [[], ["runs"]])
def test_inputs_from_many_folders_leave_none_unwatched(tmp_path, hidden):
    runs = [tmp_path / f"runs/{number}" for number in range(800)]
    write(
        tmp_path, {"p/Snakefile": b""} | {f"runs/{run.name}/{n}": b"1" for run in runs for n in ("a", "qc/b")}
    )
    kinds = laid_out(tmp_path / "p", sent=[run / "a" for run in runs], hidden=map(tmp_path.joinpath, hidden))
    assert {kinds[run / "qc"] for run in runs} == {"wire"}
