"""One refusal costs nothing else."""

import os
from pathlib import Path

import pytest

from tidepool.client import Code, JobSpec, TidepoolError

BAD = [
    JobSpec(("echo", os.fsdecode(b"caf\xe9"))),
    JobSpec(("echo", Path("file"))),
    JobSpec(("echo", 7)),
    JobSpec(("echo", "x" * (2 << 20))),
    JobSpec(("echo",), memory=1.5),
    JobSpec(("echo",), memory=1 << 70),
]


def test_a_spec_that_cannot_be_sent_fails_alone(ada):
    specs = [each for number, bad in enumerate(BAD) for each in (JobSpec(("true",), name=str(number)), bad)]
    outcomes = ada.submit_many(specs)
    assert all(isinstance(each, TidepoolError) for each in outcomes[1::2])
    assert [ada.status(job).name for job in outcomes[::2]] == [str(number) for number in range(len(BAD))]


def test_what_was_uploaded_before_a_later_upload_was_refused_is_not_charged(admin, ada, tmp_path):
    admin.admin.set_user(ada.me().name, quota=3 << 20)
    for name in ("data", "input"):
        (tmp_path / name).write_bytes(os.urandom(2 << 20))
    with pytest.raises(TidepoolError) as refusal:
        ada.submit(JobSpec(("true",)), data=[tmp_path / "data"], inputs=[tmp_path / "input"])
    assert (refusal.value.code, ada.me().used) == (Code.OVER_QUOTA, 0)


def test_a_submission_uploads_again_what_was_dropped_under_it(ada, tmp_path, monkeypatch):
    (tmp_path / "input").write_text("text")
    upload = ada.upload

    def taken_by_another(*arguments, **options):
        monkeypatch.undo()
        bundle = upload(*arguments, **options)
        ada.cancel(job := ada.submit(JobSpec(("true",), inputs=bundle)))
        ada.remove(job)
        return bundle

    monkeypatch.setattr(ada, "upload", taken_by_another)
    assert ada.spec(ada.submit(JobSpec(("true",)), inputs=[tmp_path / "input"])).inputs
