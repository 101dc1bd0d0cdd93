"""A node's settings and keys are mended from their second copy, and its owner's edits are not."""

import asyncio
import ssl
import time
from contextlib import suppress

import pytest

from tests.host.test_host_agent import pool  # noqa: F401
from tidepool.model.errors import TidepoolError
from tidepool.net.identity import Role
from tidepool.node import renewal, spares
from tidepool.node.folder import Folder, Layout

# ruff: noqa: F811


def change(file, old, new):
    content = file.read_bytes()
    assert old in content
    file.write_bytes(content.replace(old, new, 1))


async def test_a_node_survives_a_flipped_bit_in_its_settings(pool):
    folder = pool.enrol(Role.HOST, "desk")
    change(Layout(folder.path).settings, b"listen =", b"listen <")
    assert Folder.load(folder.path).settings == folder.settings


@pytest.mark.parametrize("name", ["identity.json", "ca.pem", "node.pem", "node.key"])
async def test_a_flipped_bit_in_a_key_is_put_back(pool, name):
    folder = pool.enrol(Role.HOST, "desk")
    sound = (file := Layout(folder.path).keys / name).read_bytes()
    file.write_bytes(sound[:40] + bytes([sound[40] ^ 4]) + sound[41:])
    Folder.load(folder.path)
    assert file.read_bytes() == sound


def flip(file, at):
    content = bytearray(file.read_bytes())
    content[at] ^= 1
    file.write_bytes(content)


async def test_so_is_one_that_flips_while_the_node_starts(pool):
    folder = Folder.load(pool.enrol(Role.HOST, "desk").path)
    sound = folder.credentials.key.read_bytes()
    flip(folder.credentials.key, 2)
    renewal.NodeTls(folder)
    assert folder.credentials.key.read_bytes() == sound


async def test_a_key_is_put_back_although_its_second_copy_is_damaged_again_and_again(pool):
    layout = Layout(pool.enrol(Role.HOST, "desk").path)
    sound, (store,) = layout.credentials.key.read_bytes(), layout.keys.glob("spares.*")
    for third in range(3):
        flip(store, third * store.stat().st_size // 3 + 100)
        flip(layout.credentials.key, 40)
        layout.spares.keep()
        assert layout.credentials.key.read_bytes() == sound


async def test_invalid_settings_never_take_the_place_of_their_second_copy(pool):
    layout = Layout((folder := pool.enrol(Role.HOST, "desk")).path)
    change(layout.settings, b"listen =", b"listen <<")
    layout.spares.keep()
    change(layout.settings, b"listen <<", b"listen <")
    assert Folder.load(folder.path).settings == folder.settings


async def test_settings_that_differ_with_no_change_to_the_file_are_put_back(pool, monkeypatch):
    layout = Layout((folder := pool.enrol(Role.HOST, "desk")).path)
    change(layout.settings, b"slots = ", b"slots =\t")
    monkeypatch.setattr(spares, "SETTLED_SECONDS", -1.0)
    sound, read_bytes = layout.settings.read_bytes().replace(b"\t", b" "), type(folder.path).read_bytes
    with monkeypatch.context() as earlier:  # before it rotted
        earlier.setattr(
            "pathlib.Path.read_bytes", lambda path: sound if path == layout.settings else read_bytes(path)
        )
        layout.spares.keep()
    Folder.load(folder.path)
    assert layout.settings.read_bytes() == sound


async def test_an_edit_of_one_bit_stands_and_a_wrong_one_is_refused(pool, monkeypatch):
    layout = Layout((folder := pool.enrol(Role.HOST, "desk")).path)
    change(layout.settings, b"slots = %d" % folder.host.slots, b"slots = 2")
    monkeypatch.setattr(spares, "SETTLED_SECONDS", -1.0)
    layout.spares.keep()
    time.sleep(0.02)  # a tick of the file system's clock
    change(layout.settings, b"slots = 2", b"slots = 3")
    assert Folder.load(folder.path).host.slots == 3
    change(layout.settings, b"slots = 3", b"slots = x")
    with pytest.raises(TidepoolError, match="not valid TOML"):
        Folder.load(folder.path)


@pytest.mark.parametrize("damage", [b"\xb4", b"A"], ids=["no text", "another letter"])
@pytest.mark.parametrize("duty", ["follow_renewals", "keep_renewed_by"])
async def test_a_running_node_keeps_its_certificate_when_the_file_is_damaged(pool, monkeypatch, damage, duty):
    monkeypatch.setattr(renewal, "FOLLOW_SECONDS", 0)
    tls = renewal.NodeTls(folder := pool.enrol(Role.HOST, "desk"))
    sound = (file := folder.credentials.certificate).read_bytes()
    at = next(at for at in range(len(sound) - 60, 0, -1) if sound[at] not in b"A\n")  # in its signature
    file.write_bytes(sound[:at] + damage + sound[at + 1 :])
    with pytest.raises(TimeoutError):
        work = tls.follow_renewals() if duty == "follow_renewals" else tls.keep_renewed_by(None)
        await asyncio.wait_for(work, 0.5)
    tls.client.check_hostname = False
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    client, server = tls.client.wrap_bio(back, there), tls.server.wrap_bio(there, back, server_side=True)
    for side in (client, server, client):
        with suppress(ssl.SSLWantReadError):
            side.do_handshake()
    assert client.getpeercert()
