"""An export is the checkpoint, whatever the disk does to the files that it is packed from."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from tests.checkpoint.copy_helpers import JOB, flip, new_store, noise, save, write_at
from tidepool.checkpoint import extra
from tidepool.host.mishaps import Mishaps
from tidepool.host.servers import exports
from tidepool.host.store_adapter import StoreAdapter

FAULTS = {
    "none": lambda top: None,
    "a bit": lambda top: flip(top / "folder/state", 70_000),
    "a bit in a hole": lambda top: flip(top / "sparse", 2**21),
    "a bit in the last zeros": lambda top: flip(top / "zeros", 4999),
    "a page of zeros": lambda top: write_at(top / "folder/state", 4096, bytes(4096)),
    "a size": lambda top: os.truncate(top / "sparse", 2**22),
    "a name": lambda top: (top / "empty").rename(top / "emptz"),
    "a lost file": lambda top: (top / "again").unlink(),
    "a mode": lambda top: (top / "empty").chmod(0o700),
}


@pytest.mark.parametrize("fault", FAULTS)
async def test_rot_between_the_copy_and_its_bundle_is_not_uploaded(tmp_path, monkeypatch, fault):
    def pack_rotten(top, pack=exports.pack_whole):
        times = {path: path.lstat().st_mtime_ns for path in top.rglob("*")}
        FAULTS[fault](top)
        for path in filter(os.path.exists, times):
            os.utime(path, ns=(0, times[path]), follow_symlinks=False)
        return pack(top)

    async def upload(*given):
        uploads.append(given)

    (work := tmp_path / "work").joinpath("folder").mkdir(parents=True)
    for name, content in {
        "folder/state": noise(200_001),
        "zeros": bytes(5000),
        "empty": b"",
        "sparse": b"1",
    }.items():
        (work / name).write_bytes(content)
    os.truncate(work / "sparse", 2**23 + 7)
    os.link(work / "folder/state", work / "again")
    (work / "link").symlink_to("folder")
    os.mkfifo(work / "fifo")
    store, uploads, ended = new_store(tmp_path / "store"), [], asyncio.Queue()
    order = SimpleNamespace(job=JOB, id="e", checkpoint=save(store, work, 1), rate=1 << 30)
    monkeypatch.setattr(exports, "pack_whole", pack_rotten)
    monkeypatch.setattr(extra, "decode", lambda _: (None, None))
    adapter = StoreAdapter(store, asyncio.create_task, print, lambda _: True, Mishaps())
    vault = SimpleNamespace(upload_checkpoint=upload)
    exports.Exports(tmp_path / "out", adapter, vault, asyncio.create_task, ended.put_nowait, bool).obey(order)
    await ended.get()
    assert (len(uploads), adapter.mishaps.count) == (fault == "none", 0)
    assert store.versions(JOB) == (order.checkpoint,)
