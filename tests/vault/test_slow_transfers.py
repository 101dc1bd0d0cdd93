"""Uploads and fetches over a link so thin that they take hours."""

import random
import threading
import time
from math import inf
from types import SimpleNamespace

import pytest

from tidepool.client import JobSpec, downloads, renewal, vault
from tidepool.client.submission import uploading
from tidepool.files.blobs import PART_BYTES
from tidepool.files.pack import pack_inputs
from tidepool.files.results import pack_results


@pytest.mark.parametrize(("bundles", "parts"), [(1, 6), (5, 1)])
async def test_no_upload_of_a_submission_is_dropped_while_one_moves(
    one, tmp_path, monkeypatch, bundles, parts
):
    sources = {f"data{number}": tmp_path / f"data{number}" for number in range(bundles)}
    for name, path in sources.items():
        path.write_bytes(random.Random(name).randbytes(parts * PART_BYTES))
    monkeypatch.setattr(vault, "QUICK_BYTES_A_SECOND", inf)
    for module in (vault, renewal):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: one.now + time.monotonic()))

    def upload(transport):
        with uploading(transport, lambda *_: one.pass_time(660)) as uploads:
            return uploads.for_submission(JobSpec(("true",)), (), None, None, list(sources.values()), None)

    spec = await one.as_user(upload)
    assert one.now > 3600 and all(one.core.storage.has_inputs("ada", each) for each in spec.bundles())


@pytest.mark.parametrize("way", ["upload", "fetch"])
async def test_a_part_that_compresses_well_does_not_make_a_link_pass_for_quick(
    one, tmp_path, monkeypatch, way
):
    (folder := tmp_path / "files").mkdir()
    (folder / "data").write_bytes(b"".join(bytes([number]) * PART_BYTES for number in range(1, 5)))
    job, packed = one.run_job(), pack_results(folder).packed
    one.end(job, results=await one.host().upload_results(job, 1, packed))
    monkeypatch.setattr(downloads, "_small_results", lambda *_: {})
    clock, threads = SimpleNamespace(now=0.0), set()
    monkeypatch.setattr(vault, "time", SimpleNamespace(monotonic=lambda: clock.now))

    def move(transport):
        def request(*arguments, **options):
            threads.add(threading.get_ident())
            clock.now += 0.5
            return transport.request(*arguments, **options)

        thin = SimpleNamespace(request=request)
        if way == "upload":
            assert vault.upload_inputs(thin, [(".", folder)]) == pack_inputs([(".", folder)]).bundle
        else:
            assert downloads.fetch_results(thin, job, packed.bundle, tmp_path / "out") == ["data"]

    await one.as_user(move)
    assert len(threads) == 1
