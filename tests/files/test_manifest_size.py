"""A manifest is in no quota, so it cannot be made to carry data."""

import os

import msgspec
import pytest

from tests.files.test_bundles import contents_of
from tidepool.broker.vault.uploads import offered_manifest
from tidepool.files import blobs
from tidepool.files.blobs import PART_BYTES
from tidepool.model.errors import TidepoolError


@pytest.mark.parametrize(
    "filling",
    [{"note": os.urandom(5000)}, {"data": [[os.urandom(32).hex(), 1] for _ in range(200)]}],
    ids=["key", "parts"],
)
def test_a_padded_manifest_is_refused(filling):
    with pytest.raises(TidepoolError, match="far longer"):
        offered_manifest(
            *blobs.encode(msgspec.msgpack.encode({"format": 1, "index": [], "data": []} | filling))
        )


@pytest.mark.parametrize("files", [0, 1, 300])
def test_the_longest_manifests_that_packing_makes_are_taken(tmp_path, files):
    for number in range(files):  # each has a part to itself, and so has its neighbour
        (tmp_path / f"{number}a").write_bytes(b"%d" % number)
        with (tmp_path / f"{number}b").open("wb") as file:
            file.seek(PART_BYTES)
            file.write(b"%d." % number)
    packed = contents_of(tmp_path)
    assert offered_manifest(packed.bundle.digest, packed.blob(packed.bundle.digest)) == packed.manifest
