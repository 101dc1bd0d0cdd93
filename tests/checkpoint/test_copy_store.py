import errno
import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    flip,
    lend,
    new_store,
    noise,
    push,
    restored,
    save,
    write_at,
)
from tidepool.checkpoint.errors import BadCopy, NoCopy, NoRoom
from tidepool.model.errors import Code, TidepoolError


def history(store, work, count):
    """Versions that each change a few pages of the one before, and what each of them holds."""
    (work / "state").write_bytes(noise(MIB))
    expected, checkpoint = {}, None
    for number in range(1, count + 1):
        for page in (3, 20 + number, 100 + 16 * number):
            write_at(work / "state", page * PAGE, noise(PAGE, number * 1000 + page))
        checkpoint = save(store, work, number, checkpoint)
        expected[checkpoint] = describe(work)
    return expected


@pytest.mark.parametrize("order", list(itertools.permutations(range(4))))
def test_versions_can_be_dropped_in_any_order(runner, work, tmp_path, order):
    expected = history(runner, work, 4)
    names = list(expected)
    for index in order:
        runner.drop(JOB, names[index])
        del expected[names[index]]
        assert {name: describe(restored(runner, name, tmp_path)) for name in runner.versions(JOB)} == expected
    assert runner.used() <= PAGE


def test_a_reader_outlasts_drops(runner, work):
    first, second = history(runner, work, 2)
    with runner.job_store(JOB).open(first) as old, runner.job_store(JOB).open(second) as new:
        runner.drop(JOB, first)
        write_at(work / "state", 0, noise(MIB, 9))
        save(runner, work, 3, second)
        runner.drop(JOB, second)
        old.verify()
        runner.drop_job(JOB)
        again = save(runner, work, 4)
        new.verify()
    assert runner.verify(JOB, again)


def test_a_dropped_job_loses_its_records_before_its_pages(runner, work, tmp_path, monkeypatch):
    history(runner, work, 2)
    monkeypatch.setattr(shutil, "rmtree", lambda path: None)  # as if the agent died at that step
    runner.drop_job(JOB)
    left = os.listdir(tmp_path / "runner/jobs" / JOB)
    assert "pages" in left and not [name for name in left if name.endswith(".version")]


def test_after_a_restart_a_copy_is_listed_only_once_it_is_verified(runner, work, tmp_path):
    first, second = history(runner, work, 2)
    again = new_store(tmp_path / "runner")
    assert (again.versions(JOB), again.unverified(JOB)) == ((), (first, second))
    assert again.used(JOB) == runner.used(JOB)
    assert again.verify(JOB, second)
    assert again.versions(JOB) == (second,)
    restored(again, first, tmp_path)
    assert (again.versions(JOB), again.unverified(JOB)) == ((first, second), ())


DAMAGE = {
    "a flipped bit": lambda folder: flip(folder / "pages", 200_000),
    "short pages": lambda folder: os.truncate(folder / "pages", 200_000),
    "no pages": lambda folder: (folder / "pages").unlink(),
    "bad records": lambda folder: [flip(record, 90) for record in folder.glob("*.version")],
    "no folder": shutil.rmtree,
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_bad_copy_is_never_restored_and_is_set_aside_with_those_that_share_its_fault(
    runner, holder, work, tmp_path, damage
):
    first, second = history(runner, work, 2)
    push(runner, holder, second)
    DAMAGE[damage](tmp_path / "runner/jobs" / JOB)
    with pytest.raises(BadCopy):
        restored(runner, second, tmp_path)
    assert runner.versions(JOB) == runner.unverified(JOB) == ()
    assert not new_store(shutil.copytree(tmp_path / "runner", tmp_path / "restarted")).verify(JOB, first)

    push(holder, runner, second)
    assert describe(restored(runner, second, tmp_path)) == describe(work)


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_capture_against_a_bad_base_is_still_exact(runner, holder, work, tmp_path, damage):
    (base,) = history(runner, work, 1)
    push(runner, holder, base)
    DAMAGE[damage](tmp_path / "runner/jobs" / JOB)
    write_at(work / "state", 140_000, b"in the damaged block")
    checkpoint = lend(runner, work, 2, base).checkpoint
    push(runner, holder, checkpoint)
    assert not runner.verify(JOB, base)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_a_page_that_the_disk_lost_and_the_job_zeroed_is_not_taken_for_unchanged(
    runner, holder, work, tmp_path
):
    (base,) = history(runner, work, 1)
    push(runner, holder, base)
    write_at(tmp_path / "runner/jobs" / JOB / "pages", 16 * PAGE, bytes(PAGE))
    write_at(work / "state", 0, bytes(PAGE))
    with pytest.raises(NoCopy):  # the rest of that page's pack is still needed
        save(runner, work, 2, base)
    assert runner.versions(JOB) == ()
    checkpoint = save(runner, work, 3, base)
    push(runner, holder, checkpoint)
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


def test_a_capture_over_the_limit_is_refused_and_the_rest_is_kept(runner, work):
    (base,) = history(runner, work, 1)
    used = runner.used()
    runner.set_limit(used + MIB // 2)
    write_at(work / "state", 0, noise(MIB, 5))
    with pytest.raises(NoRoom):
        save(runner, work, 2, base)
    assert (runner.used(), runner.room(), runner.verify(JOB, base)) == (used, MIB // 2, True)


@pytest.mark.parametrize("call", ["pwrite", "fsync", "replace"])
def test_a_disk_that_fills_up_during_a_save_or_a_drop_harms_nothing(
    runner, work, tmp_path, monkeypatch, call
):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    expected = history(runner, work, 2)
    first, second = expected
    write_at(work / "state", 0, b"more")
    with monkeypatch.context() as patch:
        patch.setattr(os, call, full)
        with pytest.raises(NoRoom):
            save(runner, work, 3, second)
        patch.setattr("tidepool.durable.sync_directory", lambda path: None)
        runner.drop(JOB, first)
    assert runner.versions(JOB) == (second,)
    assert describe(restored(runner, second, tmp_path)) == expected[second]
    assert runner.verify(JOB, save(runner, work, 3, second))


def test_an_unknown_format_is_refused_untouched(runner, work, tmp_path):
    history(runner, work, 1)
    (tmp_path / "runner/format").write_text("99\n")
    (tmp_path / "runner/jobs" / JOB / ".writing-left").touch()
    before = describe(tmp_path / "runner")
    with pytest.raises(TidepoolError) as raised:
        new_store(tmp_path / "runner")
    assert raised.value.code is Code.UNKNOWN_FORMAT
    assert describe(tmp_path / "runner") == before


def test_a_job_id_cannot_name_a_path(runner, work):
    with pytest.raises(TidepoolError, match="not a job id"):
        runner.job_store("../7")


def test_threads_that_save_drop_and_verify_one_job_do_not_disturb_each_other(runner, work, tmp_path):
    (origin,) = history(runner, work, 1)

    def instance(epoch):
        directory, base = tmp_path / f"epoch{epoch}", origin
        for number in range(2, 22):
            write_at(directory / "state", number * 9 * PAGE, noise(number * 2000, epoch * 100 + number))
            checkpoint = save(runner, directory, number, base, epoch)
            runner.drop(JOB, base)
            base = checkpoint
            assert runner.verify(JOB, checkpoint)
        return directory, base

    for epoch in range(1, 5):
        runner.materialise(JOB, origin, tmp_path / f"epoch{epoch}")
    with ThreadPoolExecutor(4) as pool:
        for directory, checkpoint in pool.map(instance, range(1, 5)):
            runner.materialise(JOB, checkpoint, tmp_path / f"out{checkpoint.epoch}")
            assert describe(tmp_path / f"out{checkpoint.epoch}") == describe(directory)
