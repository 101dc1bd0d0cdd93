"""`tidepool broker rekey`: gives a stopped broker new keys. See journal/changing-the-key.md."""

import secrets
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tidepool.broker.peers import read_roster
from tidepool.broker.signer import SECRET_BYTES
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.identity import Identity
from tidepool.node import authority
from tidepool.node.checked_file import encode_checked, read_checked
from tidepool.node.create import certify
from tidepool.node.folder import ADMIN_FILE, Folder, FormerKeys, Layout, PoolKeys


def new_keys(broker: Folder) -> PoolKeys:
    """Only one broker may make them, or the pool could be split between two sets."""
    roster = read_roster(broker).brokers
    if not roster and broker.brokers:
        raise TidepoolError(Code.CONFLICT, f"{broker.name} has not met the other brokers. Give --from.")
    if (first := min(roster, default=broker.name)) != broker.name:
        raise TidepoolError(
            Code.CONFLICT,
            f"The new key is made on {first}. Run this there, and then give its credentials/pool.json to "
            f"this broker with --from. If {first} is gone, revoke it first.",
        )
    old = broker.pool_keys()
    certificate, key = authority.new_authority(authority.title_of(old.authority))
    signature = authority.sign_successor(old.authority_key, certificate)
    former = (*old.history, FormerKeys(old.secret, old.authority, signature))
    return PoolKeys(secrets.token_bytes(SECRET_BYTES), certificate, key, former=former)


def keys_from(file: Path, broker: Folder) -> PoolKeys:
    try:
        keys = read_checked(file, PoolKeys)
    except OSError as error:
        raise TidepoolError(Code.INVALID, f"Cannot read {file}: {error.strerror}.") from None
    except ValueError:
        raise TidepoolError(Code.INVALID, f"{file} is not a whole copy of a broker's pool.json.") from None
    own = broker.pool_keys()
    if not keys.is_of_same_pool(own):
        raise TidepoolError(Code.CONFLICT, f"{file} has the keys of another pool.")
    if not (keys.history and keys.includes(own)):
        raise TidepoolError(
            Code.CONFLICT,
            f"{file} has no later key than {broker.name}'s. Copy it again from the broker that made the key.",
        )
    return keys


def carried_over(own: PoolKeys, later: PoolKeys) -> PoolKeys:
    """Those keys, with what this broker knows of restores."""
    keys = replace(later, retired=own.retired, restored_at=own.restored_at, salvaged_to=own.salvaged_to)
    return replace(keys, restored_token="")


def new_credentials(keys: PoolKeys, broker: Identity, address: str) -> tuple[str, str]:
    """A key and its certificate. A backup has the old key of the broker that took it."""
    key = authority.new_key()
    return key, certify(keys, broker, authority.public_key_of(key), address)


def install(broker: Folder, later: PoolKeys) -> None:
    """It may be repeated."""
    layout, own = Layout(broker.path), broker.pool_keys()
    if later.secret == own.secret:
        return
    keys = carried_over(own, later)
    key, certificate = new_credentials(keys, broker.identity, broker.address)
    brokers = tuple(dict.fromkeys((*broker.admin_addresses, *read_roster(broker).brokers.values())))
    admin = {"brokers": brokers, "token": keys.admin_token, "ca": keys.authority}
    layout.change_together(
        {
            layout.pool_keys: encode_checked(keys),
            layout.credentials.authority: keys.authority.encode(),
            layout.credentials.key: key.encode(),
            layout.credentials.certificate: certificate.encode(),
            broker.path / ADMIN_FILE: msgspec.toml.encode(admin),
        }
    )
