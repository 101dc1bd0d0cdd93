"""`broker rekey` on folders, and the chain by which other nodes follow it."""

import os
import ssl
from contextlib import suppress
from itertools import count

import pytest

from tests.broker_core.harness import refused
from tidepool.broker import rekey
from tidepool.broker.peers import Roster
from tidepool.cli.login import _require_replaceable
from tidepool.client import ClientConfig
from tidepool.client.deployment import init_pool
from tidepool.config.node_file import NodeFile
from tidepool.model.errors import Code
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import client_context, is_of_unknown_authority, server_context, verify_own
from tidepool.node import authority
from tidepool.node.checked_file import write_checked
from tidepool.node.folder import Folder, Layout
from tidepool.node.succession import Succession


class PowerCut(BaseException):
    pass


def found(path):
    return init_pool(path, "beta", "north", NodeFile("127.0.0.1:7700"))


def test_a_pool_that_keeps_its_key_stores_nothing_new(tmp_path):
    assert b"former" not in Layout(found(tmp_path).path).pool_keys.read_bytes()


def test_a_broker_has_all_the_old_keys_or_all_the_new_after_a_cut_at_any_write(tmp_path, monkeypatch):
    rename, outcomes = os.replace, []
    for allowed in count():
        broker, left = found(tmp_path / str(allowed)), iter(range(allowed))
        old_key = broker.credentials.key.read_text()

        def rename_or_cut(*paths, left=left):
            if next(left, None) is None:
                raise PowerCut
            rename(*paths)

        with monkeypatch.context() as patch:
            patch.setattr(os, "replace", rename_or_cut)
            try:
                rekey.install(broker, rekey.new_keys(broker))
                break
            except PowerCut:
                pass
        keys, admin = Folder.load(broker.path).pool_keys(), ClientConfig.load(broker.path / "admin.toml")
        verify_own(broker.credentials)
        assert (admin.token, admin.ca) == (keys.admin_token, keys.authority)
        assert broker.credentials.authority.read_text() == keys.authority
        assert (broker.credentials.key.read_text() != old_key) == bool(keys.history)
        outcomes.append(bool(keys.history))
    assert outcomes == [False, True, True, True, True, True]


def test_only_the_first_broker_makes_a_key_and_none_goes_back(tmp_path):
    broker, other = found(tmp_path / "ours"), found(tmp_path / "other")
    file, copies = Layout(broker.path).pool_keys, []
    for number in range(3):
        (copy := tmp_path / f"{number}.json").write_bytes(file.read_bytes())
        copies.append(copy)
        rekey.install(broker, rekey.new_keys(broker))
    for copy in copies:
        assert "no later key" in refused(Code.CONFLICT, rekey.keys_from, copy, broker)
    assert "another pool" in refused(Code.CONFLICT, rekey.keys_from, file, other)
    assert "not a whole copy" in refused(Code.INVALID, rekey.keys_from, broker.credentials.key, broker)
    assert rekey.keys_from(file, broker) == broker.pool_keys()
    write_checked(broker.path / "brokers.json", Roster(1, {"alpha": "a:1", "beta": "b:1"}))
    assert "is made on alpha" in refused(Code.CONFLICT, rekey.new_keys, broker)


@pytest.mark.parametrize("signer", ["stolen", "own"])
def test_a_node_follows_only_signatures_from_the_authority_that_it_trusts(signer):
    (first, stolen), (second, key), (third, _), (thiefs, own) = (
        authority.new_authority("Tidepool") for _ in range(4)
    )
    signatures = authority.sign_successor(stolen, second), authority.sign_successor(key, third)
    real = Succession((first, second, third), signatures)
    assert real.after(first) == real.after(second) == third
    refused(Code.UNAVAILABLE, real.after, third)
    forged = authority.sign_successor({"stolen": stolen, "own": own}[signer], thiefs)
    for chain in ((second, thiefs), (first, thiefs)):
        refused(Code.UNAVAILABLE, Succession(chain, (forged,)).after, second)


def shake_hands(dialler, listener):
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = dialler.wrap_bio(back, there, server_hostname=tls_name(Role.BROKER))
    server = listener.wrap_bio(there, back, server_side=True)
    for side in (client, server, client, server):
        with suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return client, back


def test_a_context_that_has_given_way_trusts_only_the_new_authority(tmp_path):
    files, strangers = (broker := found(tmp_path)).credentials, []
    dialler, old = client_context(files), server_context(files)
    dialler.on_stranger = lambda: strangers.append(True)
    _client, incoming = shake_hands(dialler, old)
    rekey.install(broker, rekey.new_keys(broker))
    new = server_context(files)
    with pytest.raises(ssl.SSLCertVerificationError) as refusal:
        shake_hands(dialler, new)
    assert is_of_unknown_authority(refusal.value)
    assert strangers
    dialler.give_way_to(client_context(files))
    assert shake_hands(dialler, new)[0].getpeercert()
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(dialler, old)
    with pytest.raises(ssl.SSLError):
        incoming.write(b"more")


def test_login_replaces_a_file_of_the_pools_former_key_and_not_another_pools(tmp_path):
    broker, other = found(tmp_path / "ours"), found(tmp_path / "other")
    old = ClientConfig.load(file := broker.path / "admin.toml")
    _require_replaceable(file, old, rekey.new_keys(broker).authority)
    refused(Code.CONFLICT, _require_replaceable, file, old, other.pool_keys().authority)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="11204: the thief has all that we had")
def test_a_node_that_was_off_does_not_follow_the_thief_of_the_old_key():
    (first, stolen), (thiefs, _) = (authority.new_authority("Tidepool") for _ in range(2))
    forged = Succession((first, thiefs), (authority.sign_successor(stolen, thiefs),))
    refused(Code.UNAVAILABLE, forged.after, first)
