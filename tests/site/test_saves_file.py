import errno

import pytest

from drills.chaos.layout import grid
from drills.chaos.program import Program
from tests.chaos.scripted import Pool
from tidepool.node.checked_file import write_checked
from tidepool.site import saves_file
from tidepool.site.saves_file import SavesFile


@pytest.fixture
def saving(monkeypatch):
    """Of twelve jobs, one saves often."""
    monkeypatch.setattr(saves_file, "SMALL_BYTES", 0)
    pool = Pool(grid("north", 4, 4))
    program = Program(steps=3000, step_seconds=1)
    array = pool.submit(program, array=11, checkpoint_every=3000)
    eager = pool.submit(program, checkpoint_every=2)
    pool.until(lambda: all(pool.status(f"{array}.{task}").saved_checkpoint > 1 for task in range(11)))
    (controller,) = pool.controllers.values()
    return pool, controller.core, eager, array


def known(core):
    return {each.job: each for each in core.known_saves(core.records().values())}


def read(folder):
    return {each.job: each for each in SavesFile(folder).stored}


async def test_changes_are_appended_until_they_are_as_long_as_the_rest(saving, tmp_path):
    pool, core, eager, array = saving
    file, lines = SavesFile(tmp_path), []
    for turn in range(30):
        if turn == 3:
            pool.call(lambda broker: broker.control.cancel("ada", f"{array}.0"))
        pool.until_saved(eager)
        assert {each.job: each for each in file.current(core)} == known(core)
        await file.update(core)
        assert read(tmp_path) == known(core)
        lines.append(len((tmp_path / "saves.json").read_bytes().splitlines()))
    assert 5 < max(lines) <= 12
    assert lines.count(1) > 1


async def test_it_says_how_late_it_is_though_its_latest_job_has_ended(saving, tmp_path):
    pool, core, eager, _ = saving
    file = SavesFile(tmp_path)
    pool.until_saved(eager)
    await file.update(core)
    latest = max(each.save.saved.at for each in known(core).values())
    pool.call(lambda broker: broker.control.cancel("ada", eager))
    pool.until(lambda: eager not in known(core))
    await file.update(core)
    assert eager not in read(tmp_path) and SavesFile(tmp_path).listed_until >= latest > 0


async def test_a_clock_that_was_once_ahead_does_not_make_it_seem_later(saving, tmp_path):
    pool, core, eager, _ = saving
    file = SavesFile(tmp_path)
    file.listed_until = 1e12
    for _ in range(2):
        pool.run(10)
        await file.update(core)
    assert SavesFile(tmp_path).listed_until == known(core)[eager].save.saved.at


async def test_a_torn_line_costs_only_what_it_said(saving, tmp_path):
    pool, core, *_ = saving
    file, path = SavesFile(tmp_path), tmp_path / "saves.json"
    for _ in range(3):
        before = known(core)
        pool.until(lambda old=before: known(core) != old)
        await file.update(core)
    path.write_bytes(path.read_bytes()[:-20])
    assert read(tmp_path) == before != known(core)
    await SavesFile(tmp_path).update(core)
    assert read(tmp_path) == known(core)


async def test_a_failed_write_is_made_good_though_nothing_changes(saving, tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    pool, core, eager, _ = saving
    file = SavesFile(tmp_path)
    await file.update(core)
    pool.until_saved(eager)
    with monkeypatch.context() as patch:
        patch.setattr(SavesFile, "_append", fail)
        await file.update(core)
    await file.update(core)
    assert read(tmp_path) == known(core)


def test_the_file_of_0_4_0_is_read(saving, tmp_path):
    _, core, _, _ = saving
    write_checked(tmp_path / "saves.json", {"latest": list(known(core).values())})
    assert read(tmp_path) == known(core)
