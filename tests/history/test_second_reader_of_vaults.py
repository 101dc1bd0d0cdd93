"""The checker's reader of a vault agrees with what the product writes, and sees damage."""

from random import Random

import pytest

from drills.history import shelves
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs


@pytest.mark.parametrize("size", [100, 100_000], ids=["packed", "a file"])
@pytest.mark.parametrize("at", [20, 60, -1])
def test_a_blob_is_found_until_a_bit_of_it_flips(tmp_path, size, at):
    content = Random(size).randbytes(size)
    digest, blob = blobs.encode(content)
    Disk(tmp_path / "data/vault", reserve=0).put(Namespace.of_job("ada", "1"), digest, blob)
    view = {"user": "ada", "id": "1", "output": [[size, digest], [0, ""]], "results": None}
    shelf = shelves.shelf_of(str(tmp_path), view)
    assert shelves.sound_blobs(shelf)[digest].content == content
    assert shelves.reached_from(view, shelves.sound_blobs(shelf)) == {digest}

    [file] = shelves.files_of(shelf)
    damaged = bytearray(file.read_bytes())
    damaged[at] ^= 1
    file.write_bytes(damaged)
    assert shelves.sound_blobs(shelf) == {}
    assert shelves.reached_from(view, {}) == {digest}
