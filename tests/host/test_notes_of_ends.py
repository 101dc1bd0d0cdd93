"""A host says from when it has a note of every end that it saw."""

from msgspec.structs import replace

from tests.broker_core.harness import Pool
from tidepool.host.servers.memory import KEPT_ENDS, Memory
from tidepool.model.job import Stamp


def test_its_notes_count_from_its_first_stamp_or_from_the_last_that_it_has_dropped(tmp_path):
    pool, memory = Pool(), Memory(tmp_path / "known.json")
    job = pool.running()
    assert not pool.save(job) and not pool.end(job)
    for number in range(KEPT_ENDS + 2):
        memory.witness(Stamp(10 + number, "term", "mac"))
        memory.note_end(replace(pool.record(job), id=str(number)))
        assert memory.known.ends_since == max(10, 11 + number - KEPT_ENDS)
