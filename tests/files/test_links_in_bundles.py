"""A link leads to the same bytes after its journey, to a job or back."""

import os
import shutil
import subprocess
import tracemalloc

import pytest

from tests.files.test_bundles import link_up, paths_in, write
from tidepool.files.pack import pack_inputs
from tidepool.files.results import missing_results, pack_results
from tidepool.files.unpack import unpack
from tidepool.model.errors import TidepoolError


def sent(tmp_path, files, links, sources):
    home = write(tmp_path / "home", files)
    for file in files:
        (home / file).chmod(0o644)
    link_up(home, links)
    packed = pack_inputs([(name, home / source) for name, source in sources])
    unpack(packed.bundle, packed.blob, tmp_path / "far/job")
    shutil.rmtree(home)
    return tmp_path / "far/job"


@pytest.mark.parametrize(
    "sources", [[("case", "study/case"), ("cfg", "cfg")], [("case", "study/case"), (".", "other")]]
)
def test_a_link_is_not_taken_to_an_unrelated_input_of_its_targets_name(tmp_path, sources):
    files = {"study/case/a": b"", "study/cfg": b"right", "cfg": b"wrong", "other/cfg": b"wrong"}
    job = sent(tmp_path, files, {"study/case/cfg": "../cfg"}, sources)
    assert (job / "case/cfg").read_bytes() == b"right"


@pytest.mark.parametrize(("source", "target"), [("ref", "../data/b"), ("alias", "../data/b")])
def test_a_link_in_data_works_under_the_datas_own_name(tmp_path, source, target):
    links = {"alias": "data", "ref/link": target, "data/link": target}
    job = sent(tmp_path, {"ref/b": b"wrong", "data/b": b"right"}, links, [("data", source)])
    assert ((job / "data").rename(job / source) / "link").read_bytes() == b"right"


def test_a_link_to_the_top_stays_only_if_the_job_has_all_that_is_there(tmp_path):
    files, links = {"p/a": b"1", "unsent": b"2"}, {"p/up": ".."}
    assert os.readlink(sent(tmp_path, files, links, [(".", ".")]) / "p/up") == ".."
    with pytest.raises(TidepoolError, match="a folder that holds it"):
        sent(tmp_path, files, links, [("p", "p")])


@pytest.mark.parametrize("patterns", [(), ("out",)])
@pytest.mark.parametrize("target", ["/work/made", "../../work/made", "../given", "/work/given"])
def test_a_link_among_results_works_where_they_are_fetched(tmp_path, patterns, target):
    inputs, job = pack_inputs([(".", write(tmp_path / "source", {"given": b"5"}))]), tmp_path / "job"
    index = unpack(inputs.bundle, inputs.blob, job)
    link_up(write(job, {"made": b"5", "out/other": b""}), {"out/link": target})
    packed = pack_results(job, patterns, index).packed
    unpack(packed.bundle, packed.blob, tmp_path / "here")
    assert (tmp_path / "here/out/link").read_bytes() == b"5"


@pytest.mark.parametrize("target", ["absent", "best", "/work/run/pruned"])
def test_a_declared_link_that_leads_nowhere_is_missing(tmp_path, target):
    link_up(write(tmp_path, {"run/model": b"2"}), {"best": target})
    packed, missing = pack_results(tmp_path, ["best"])
    assert (paths_in(packed), missing) == (["best", "run", "run/model"], ("best",))


@pytest.mark.parametrize("name", ["latest", "selected"])
def test_a_link_through_one_that_becomes_a_copy_stays_a_link_however_it_sorts(tmp_path, name):
    links = {"project/runs": "../scratch", f"project/{name}": "runs/7"}
    job = sent(tmp_path, {"scratch/7/model": b"1", "project/a": b""}, links, [(".", "project")])
    assert (job / name).is_symlink() and (job / name / "model").read_bytes() == b"1"


@pytest.mark.parametrize(
    ("patterns", "chosen", "missing"),
    [
        (["latest/a"], "latest runs runs/b runs/b/a", ()),
        (["latest/**/a"], "latest runs runs/b runs/b/a", ()),
        (["out/*/a"], "latest out out/b out/c out/own out/own/a runs runs/b runs/b/a", ()),
        (["out/**/a"], "out out/own out/own/a", ()),
        (["*/own/a"], "out out/own out/own/a", ()),
        (["self/self/latest/a"], "latest runs runs/b runs/b/a self", ()),
        (["latest/absent"], None, ("latest/absent",)),
        (["self/" * 2000 + "latest"], None, ("self/" * 2000 + "latest",)),
    ],
    ids=range(8),
)
def test_a_pattern_passes_through_a_link_to_a_folder_of_the_job(tmp_path, patterns, chosen, missing):
    job = write(tmp_path / "job", {"runs/b/a": b"2", "runs/b/large": b"", "out/own/a": b"1"})
    link_up(job, {"latest": "runs/b", "out/b": "/work/runs/b", "out/c": "../latest", "self": "."})
    results = pack_results(job, patterns)
    assert results.missing == missing
    if chosen:
        assert paths_in(results.packed) == chosen.split()
        unpack(results.packed.bundle, results.packed.blob, here := tmp_path / "here")
        assert all(path.exists() for path in here.rglob("*"))


def test_links_that_loop_cost_a_pattern_no_more_memory_than_the_tree_takes(tmp_path):
    folders = [f"run{number}" for number in range(100)]
    write(tmp_path, {f"{folder}/{number}": b"" for folder in folders for number in range(20)})
    link_up(tmp_path, {f"{folder}/up": ".." for folder in folders} | {f"to-{each}": each for each in folders})

    def peak(pattern):
        tracemalloc.start()
        try:
            assert not missing_results(tmp_path, [pattern])
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak("**/*/**/*/**/*/*") < 2 * peak("*")


@pytest.mark.parametrize(
    "glob",
    ["run[^0]", "run[!0]", "run[[:digit:]]", "run[^[:alpha:]0]", "run[x^]", "run[]^]", "run[^]]"],
)
def test_brackets_mean_what_they_do_to_the_jobs_shell(tmp_path, glob):
    write(tmp_path, dict.fromkeys(["run0", "run1", "runx", "run^", "run]"], b""))
    shells = sorted(subprocess.check_output(["bash", "-c", f"echo {glob}"], cwd=tmp_path, text=True).split())
    assert paths_in(pack_results(tmp_path, [glob]).packed) == shells
