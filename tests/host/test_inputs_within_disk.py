"""A job's inputs do not lie on the disk twice where its owner lends too little for that."""

import os

import pytest
from msgspec.structs import replace

from tests.host.test_host_agent import QUEUED, SPEC
from tidepool.files.blobs import PART_BYTES, BlobFolder
from tidepool.files.results import pack_results
from tidepool.host.inputs.cache import Inputs
from tidepool.host.servers.vault import VaultClient
from tidepool.model.host_messages import Prepare


def bytes_in(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


@pytest.mark.parametrize(("lent_parts", "is_kept"), [(8, False), (20, True)])
async def test_unpacking_stays_within_the_lent_disk(tmp_path, monkeypatch, lent_parts, is_kept):
    given, host, repeated = tmp_path / "given", tmp_path / "host", os.urandom(PART_BYTES)
    given.mkdir()
    (given / "data").write_bytes(repeated + os.urandom(4 * PART_BYTES) + repeated)
    packed, used, get = pack_results(given).packed, [], BlobFolder.get

    async def request(method, path, body=None):
        return packed.blob(path.partition("?")[0].rpartition("/")[2])

    def measuring(self, digest):
        used.append(bytes_in(host) if (host / "work").exists() else 0)
        return get(self, digest)

    monkeypatch.setattr(BlobFolder, "get", measuring)
    vault = VaultClient(None, None)
    vault.line.request = request
    inputs = Inputs(host / "cache", vault, None, lent_disk=lent_parts * PART_BYTES)
    order = Prepare("7", QUEUED, replace(SPEC, inputs=packed.bundle))
    await inputs.unpack(order, host / "work")
    assert (host / "work/data").read_bytes() == (given / "data").read_bytes()
    assert max(*used, bytes_in(host)) <= lent_parts * PART_BYTES
    assert (bytes_in(host / "cache") > PART_BYTES) is is_kept
    vault.line.request = None
    assert [entry.path for entry in await inputs.index(order)] == [b"data"]
