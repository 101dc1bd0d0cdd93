"""What keeps the memory for a large state small must give the same answers as the plain way."""

import msgspec
import numpy as np
import pytest

from tests.checkpoint.copy_helpers import noise
from tidepool.checkpoint.tables import arrays, spill
from tidepool.checkpoint.wire import messages
from tidepool.model.job import Checkpoint


@pytest.mark.parametrize("size", [300, 2**16 - 1, 2**16, 2**20])
@pytest.mark.parametrize(("base", "disk_bytes"), [(None, 0), (Checkpoint(1, 2, "ab" * 32), 2**40)])
def test_a_long_offer_is_encoded_as_any_other(monkeypatch, size, base, disk_bytes):
    monkeypatch.setattr(spill, "LARGE_BYTES", 256)
    offer = messages.Offer(base, memoryview(noise(size)), disk_bytes, alone=True)
    assert messages.encode(offer) == msgspec.msgpack.encode(offer)


def test_finding_goes_on_over_many_batches():
    needles = np.arange(200_000)
    assert (arrays.find(needles[::2], needles) == np.where(needles % 2, -1, needles // 2)).all()
