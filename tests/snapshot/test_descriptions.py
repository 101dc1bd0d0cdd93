"""A job is described at its dump and before it resumes, and does not run if the two differ."""

import json

import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.model.job import Cause

LOCKED = """open("f", "wb").write(bytes(P)); fcntl.flock(f := os.open("f", 2), fcntl.LOCK_EX)
open("/proc/self/coredump_filter", "w").write("63"); os.write(os.pipe()[1], b"unread")
os.utime(m := os.memfd_create("m"), ns=(5, 5)); move()
print(open("/proc/self/coredump_filter").read(), os.fstat(m).st_mtime_ns)"""


def drop_core_filters(image):
    records = json.loads((image / "records.json").read_text())
    del records["parts"]["core_filters"]
    (image / "records.json").write_text(json.dumps(records))


LOSSES = {
    "locks": lambda image: (image / "filelocks.img").unlink(),
    "pipe": lambda image: (image / "pipes-data.img").unlink(),
    "setting coredump_filter": drop_core_filters,
}


@pytest.mark.parametrize("kind", LOSSES)
async def test_a_restore_that_loses_something_is_refused(start, kind):
    job = await start(python=PROGRAM + LOCKED)
    assert await job.at_move()
    saved = await job.save()
    LOSSES[kind](saved.directory / "image")
    (saved.directory / "work/waiting").unlink()
    await job.restore(saved)
    result = await job.finish()
    assert (result.outcome.cause, result.stdout) == (Cause.CANNOT_RESTORE, "")
    assert result.outcome.detail.startswith(kind)


async def test_what_comparing_found_is_restored(moved):
    assert await moved(PROGRAM + LOCKED) == "0000003f\n 5\n"
