"""What keeps the memory for a large state small must give the same answers as the plain way."""

import msgspec
import numpy as np
import pytest

from tests.checkpoint.copy_helpers import noise
from tidepool import linux
from tidepool.checkpoint.capture import survey, tag_sets
from tidepool.checkpoint.tables import arrays, spill
from tidepool.checkpoint.wire import messages
from tidepool.model.job import Checkpoint


@pytest.mark.parametrize("count", [0, 1, 150_000])
def test_a_tag_set_has_exactly_what_was_shared_or_added(count):
    tags = np.frombuffer(noise(16 * (count + 2000)), "V16")
    shared, added, others = (part.tolist() for part in np.split(tags, [count, count + 1000]))
    with open(linux.memfd_create("tags")) as file:
        tag_sets.share(tags[:count].view("S16"), file.fileno())
        found = tag_sets.TagSet(file.fileno())
    for tag in added:
        found.add(tag)
    assert all(tag in found for tag in shared + added)
    assert not any(tag in found for tag in others)


@pytest.mark.parametrize("size", [300, 2**16 - 1, 2**16, 2**20])
@pytest.mark.parametrize(("base", "disk_bytes"), [(None, 0), (Checkpoint(1, 2, "ab" * 32), 2**40)])
def test_a_long_offer_is_encoded_as_any_other(monkeypatch, size, base, disk_bytes):
    monkeypatch.setattr(spill, "LARGE_BYTES", 256)
    offer = messages.Offer(base, memoryview(noise(size)), disk_bytes, alone=True)
    assert messages.encode(offer) == msgspec.msgpack.encode(offer)


def test_finding_goes_on_over_many_batches():
    needles = np.arange(200_000)
    assert (arrays.find(needles[::2], needles) == np.where(needles % 2, -1, needles // 2)).all()


def test_a_large_folder_is_listed_in_parts_that_miss_nothing(tmp_path):
    expected = set()
    for name in map(str, range(512)):
        if name.endswith("7"):
            (tmp_path / name).mkdir()
            (tmp_path / name / "inner").touch()
            expected.add((name, "inner"))
        else:
            (tmp_path / name).touch()
        expected.add((name,))
    parts = [
        [(*path, each.name) for each in part] for path, _, part in survey.folders(str(tmp_path), 600, True)
    ]
    assert max(map(len, parts)) < 512
    assert sorted(path for part in parts for path in part) == sorted(expected)
    with pytest.raises(OSError, match="too many"):
        list(survey.folders(str(tmp_path), len(expected) - 1, True))
