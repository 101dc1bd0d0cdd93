"""A retry must not start from a snapshot in which the command has already failed."""

import pytest

from tidepool import process_tree


@pytest.mark.parametrize("first", ["", "sleep 1 &"])
async def test_a_command_that_has_failed_is_not_saved_before_its_parent_has_noticed(start, first):
    job = await start(
        f"kill -STOP $PPID; until grep -q stopped /proc/$PPID/status; do :; done; {first} exit 3"
    )

    def has_failed():
        stats = [process_tree.read(f"/proc/{pid}/stat").split() for pid in job.launch.use.pids()]
        return any(each[2:3] + each[-1:] == ["Z", str(3 << 8)] for each in stats)

    assert await job.until(has_failed)
    assert await job.save() is None
    assert (await job.finish()).outcome.exit_code == 3
