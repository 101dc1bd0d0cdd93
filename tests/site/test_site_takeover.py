"""A controller that takes a campus over does only what is waiting for it."""

from math import inf

from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.broker.core.jobs.changes import Changes
from tidepool.model.host_messages import News
from tidepool.model.job import LentEpochs
from tidepool.model.line import LENT_EPOCHS
from tidepool.site.state import CampusState


def test_a_new_controller_brings_no_capture_forward_and_tells_holders_nothing_they_know(monkeypatch):
    pool = Pool(grid("north", 3, 2), least_draft_gain=inf)
    job = pool.saved_job(
        replace(LONG, steps=100_000, size=200 * MIB, delta_size=200 * MIB), checkpoint_every=None
    )
    pool.until(lambda: pool.oracle.records[job].checkpoint.number >= 3, 5000)
    pool.run(1)
    controller, before = pool.controllers["north-site"], pool.oracle.records[job]
    pace = controller.core._campuses["north"].state.jobs[job].pace
    interval = pace.draft_interval or pace.interval
    pool.run(0.8 * interval)

    orders, order = [], CampusState.order
    monkeypatch.setattr(CampusState, "order", lambda *call: (orders.append(call[1:]), order(*call)))
    written, take, borrowed, lend = [], pool.oracle._take, [], Changes.lend
    monkeypatch.setattr(pool.oracle, "_take", lambda record: (written.append(record), take(record)))
    monkeypatch.setattr(Changes, "lend", lambda *call: (borrowed.append(call), lend(*call)))
    controller.process.kill()
    controller.start()
    pool.run(0.1 * interval)
    assert controller.core._campuses["north"].state.jobs[job].pace.interval < 0.8 * interval
    author = controller.core._campuses["north"].state.jobs[job].author
    assert written == [replace(before, lent=LentEpochs(author, before.lent.first + LENT_EPOCHS))]
    assert len(borrowed) == 1
    assert {host.name for host, each in orders if isinstance(each, News)} == {before.runner.host}
    pool.until(lambda: pool.oracle.records[job].next_number > before.next_number, 0.2 * interval)
