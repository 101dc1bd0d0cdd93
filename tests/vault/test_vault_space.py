"""One user cannot take the whole disk, and a part that has rotted is asked for again."""

import random
import shutil
from types import SimpleNamespace

import pytest

from tidepool.broker.vault.disk import Disk
from tidepool.client.vault import upload_inputs
from tidepool.files.blobs import BlobFolder
from tidepool.model.errors import Code, TidepoolError

MB = 1 << 20


def inputs_of(path, megabytes):
    path.mkdir()
    (path / "data").write_bytes(random.Random(path.name).randbytes(int(megabytes * MB)))
    return [(".", path)]


async def test_one_user_within_quota_leaves_room_for_the_others(three, tmp_path, monkeypatch):
    def usage(path):
        (broker,) = (name for name in three.running if path.is_relative_to(tmp_path / name))
        used = sum(file.stat().st_size for file in (tmp_path / broker).glob("users/*/*/*/[0-9a-f]*"))
        total = (1000 if broker == "b1" else 10) * MB  # the one that is asked has room, but no majority has
        return SimpleNamespace(total=total, used=used, free=total - used)

    monkeypatch.setattr(shutil, "disk_usage", usage)
    for vault in three.running.values():
        vault.replicas.disk.reserve = 0
    await three.as_user(upload_inputs, inputs_of(tmp_path / "first", 6))
    await three.settle()
    with pytest.raises(TidepoolError, match="left for all users") as refusal:
        await three.as_user(upload_inputs, inputs_of(tmp_path / "second", 3.5))
    assert refusal.value.code is Code.OVER_QUOTA
    await three.as_user(upload_inputs, inputs_of(tmp_path / "other", 2), user="bob")
    assert await three.print(three.host(), three.run_job(), b"a line of a running job")


async def test_a_resubmission_replaces_a_part_that_rotted_unnoticed(one, tmp_path):
    inputs = inputs_of(tmp_path / "inputs", 0.1)
    await one.as_user(upload_inputs, inputs)
    part = max(one.blobs("b1").values(), key=lambda file: file.stat().st_size)
    content = part.read_bytes()
    part.write_bytes(content[:-9] + bytes([content[-9] ^ 1]) + content[-8:])
    await one.as_user(upload_inputs, inputs)
    assert BlobFolder(part.parent).holds_intact(part.name)


@pytest.mark.parametrize("marker", [b"3*", b"0\n", b"7\n", b"\xb3\n", b""])
def test_a_damaged_format_marker_is_written_afresh(tmp_path, marker):
    Disk(tmp_path)
    (tmp_path / "format").write_bytes(marker)
    Disk(tmp_path)
    assert (tmp_path / "format").read_text() == "3\n"
