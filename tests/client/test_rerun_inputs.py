"""Chains of reruns, through the client's plan, the broker's rule and the host's merge."""

import random
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.files.test_bundles import write
from tidepool.broker.core.jobs.admission import _as_asked
from tidepool.broker.core.jobs.old_inputs import with_inputs_taken_out
from tidepool.broker.core.schema import Submission
from tidepool.client.input_plan import InputPlan, packed_with_fetched
from tidepool.files.bundle import Kind
from tidepool.files.excerpts import Tree, merged
from tidepool.files.items import Item
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import InputSource, JobSpec
from tidepool.model.views import RerunRequest


class Job:
    def __init__(self, inputs):
        self.trees, plan = {}, InputPlan(inputs, None, Path())
        shared = self.upload(packed_with_fetched(plan.shared, None)) if plan.shared else None
        spec = JobSpec(("true",), inputs=shared, excerpts=plan.upload_excerpts(self.upload, None))
        self.submission = Submission("ada", spec, 0, sources=tuple(plan.sources))

    def upload(self, packed):
        self.trees[packed.bundle] = Tree([Item(each) for each in packed.entries])
        return packed.bundle

    def rerun(self, inputs):
        plan = InputPlan(inputs, None, Path(), is_rerun=True)
        request = RerunRequest(excerpts=plan.upload_excerpts(self.upload, None), sources=tuple(plan.sources))
        old, rest = with_inputs_taken_out(self.submission, request)
        self.submission = replace(old, spec=_as_asked(old.spec, rest))
        return self.files()

    def files(self):
        spec = self.submission.spec
        shared = self.trees[spec.inputs].only(spec.only_inputs) if spec.inputs else []
        items = merged(shared, [(each, self.trees[each.bundle].excerpt(each)) for each in spec.excerpts])
        return {each.path.decode() for each in items if each.entry.kind is Kind.FILE}


@pytest.fixture(autouse=True)
def at_home(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def make(*paths):
    write(Path(), dict.fromkeys(paths, b""))


@pytest.mark.parametrize("seed", range(25))
def test_a_job_has_what_each_input_gave_when_it_was_last_given(seed):
    draw, given = random.Random(seed), {}
    inputs = [draw.choice([f"{home}/", f"{home}/conf"]) for home in "abc"[: draw.randint(2, 3)]]

    def mend(each, version):
        shutil.rmtree(home := each[0], ignore_errors=True)
        names = {f"conf/{home}{version}"} if each.endswith("conf") or draw.random() < 0.6 else set()
        given[each] = names | ({f"{home}{version}"} if each.endswith("/") else set())
        make(*(f"{home}/{name}" for name in given[each]))

    for each in inputs:
        mend(each, 0)
    job = Job(inputs)
    for version in range(1, 6):
        for each in (again := draw.sample(inputs, draw.randint(1, 2))):
            mend(each, version)
        assert job.rerun(again) == set().union(*given.values()), (inputs, again)


def test_a_folder_from_elsewhere_stands_for_the_only_one_of_its_name_for_good():
    make("code/conf/old", "fix/conf/new", "fix/more")
    job = Job(["code/"])
    assert job.rerun(["fix/conf"]) == job.rerun(["fix/conf"]) == {"conf/new"}
    assert job.rerun(["fix/"]) == job.rerun(["fix/"]) == {"conf/new", "more"}


def test_a_folder_is_mended_by_name_and_with_the_one_that_holds_it_in_turn():
    make("code/conf/0", "kept")
    job = Job(["code/conf", "kept"])
    for number, given in enumerate(["code/", "code/conf", "code/conf", "code/", "code/"]):
        Path(f"code/conf/{number}").rename(f"code/conf/{number + 1}")
        assert job.rerun([given]) == {f"conf/{number + 1}", "kept"}


def test_a_new_folder_in_one_input_does_not_replace_anothers():
    make("code/conf/model", "site/notes")
    job = Job(["code/", "site/"])
    make("site/conf/local")
    with pytest.raises(TidepoolError, match="'conf' together"):
        job.rerun(["site/conf"])


def test_a_mended_file_is_not_hidden_by_another_inputs():
    make("code/conf/same", "site/notes")
    job = Job(["code/conf", "site/"])
    write(Path(), {"site/conf/same": b"site's"})
    job.rerun(["site/"])
    with pytest.raises(TidepoolError, match="Two different inputs"):
        job.rerun(["code/conf"])


def test_of_two_equal_folders_only_the_given_one_changes():
    make("code/conf/both")
    shutil.copytree("code", "site")
    job = Job(["code/"])
    job.rerun(["site/"])
    Path("code/conf/both").rename("code/conf/new")
    assert job.rerun(["code/"]) == {"conf/both", "conf/new"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="11025: 0.6.0 does not say that it is a folder")
def test_an_older_clients_own_rerun_keeps_the_other_folder_of_that_name():
    make("code/conf/model", "site/conf/site")
    job = Job([])
    both = job.upload(packed_with_fetched([("conf", Path(each, "conf")) for each in ("code", "site")], None))
    old = Submission("ada", JobSpec(("true",), inputs=both), 0, sources=(InputSource(),))
    plan = InputPlan(["code/conf"], None, Path(), is_rerun=True)
    old, rest = with_inputs_taken_out(old, RerunRequest(excerpts=plan.upload_excerpts(job.upload, None)))
    job.submission = replace(old, spec=_as_asked(old.spec, rest))
    assert job.files() == {"conf/model", "conf/site"}
