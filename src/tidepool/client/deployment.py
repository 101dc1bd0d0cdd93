"""Founding a pool and joining one. A real deployment and a local pool are both made with these."""

import shutil
import time
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from tidepool.client.config import ClientConfig
from tidepool.client.transport import Transport
from tidepool.config.node_file import NodeFile
from tidepool.durable import write_file
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.hardware import Hardware
from tidepool.model.levels import OWN_LEVEL
from tidepool.net.addresses import inside_address
from tidepool.net.identity import Role
from tidepool.node.authority import prove_key, public_key_of, title_of
from tidepool.node.create import complete, found_pool, node_key, server_address
from tidepool.node.enrolment import ENROL_PATH, LEVEL_PARAMETER, Enrolled, EnrolRequest
from tidepool.node.folder import ADMIN_FILE as ADMIN_FILE
from tidepool.node.folder import Folder, Layout
from tidepool.node.tokens import JoinToken

JOIN_PATIENCE_SECONDS = 30.0
FALLING_SILENT_SECONDS = 3.0  # for the pool to learn that an agent has just ended


def init_pool(path: Path, name: str, campus: str, settings: NodeFile) -> Folder:
    """Makes the first broker's folder, with the administrator's client file in it."""
    folder = found_pool(path, name, campus, settings)
    write_admin_file(folder)
    return folder


def write_admin_file(broker: Folder) -> None:
    write_file(broker.path / ADMIN_FILE, admin_config(broker).to_toml().encode())


def admin_config(broker: Folder) -> ClientConfig:
    keys = broker.pool_keys()
    return ClientConfig(brokers=broker.admin_addresses, token=keys.admin_token, ca=keys.authority)


def join_pool(
    path: Path,
    token: JoinToken,
    name: str,
    settings: NodeFile,
    *,
    replace: bool = False,
    hardware: Hardware | None = None,
) -> Folder:
    """May be repeated, whether or not it got through: the pool knows the folder by its key."""
    layout = Layout(path)
    if earlier := Folder.load(path) if layout.identity.exists() else None:
        _require_same_node(earlier, token, name)
    address = server_address(token.role, settings)
    inside = inside_address(settings.listen, address)
    is_new = not layout.keys.exists()
    key = node_key(path)
    request = EnrolRequest(
        name, public_key_of(key), address, inside=inside, replace=replace, hardware=hardware
    )
    try:
        enrolled = _enrol_again_if_known(token, request, key, path)
    except TidepoolError as error:
        if is_new and error.code is not Code.UNAVAILABLE:  # after silence, the pool may know this key
            shutil.rmtree(layout.keys)
        if error.code is Code.UNAVAILABLE and not replace:
            advice = (
                "If the token's brokers have all been replaced since it was made, get a new one from "
                f"`tidepool token {token.role}`."
            )
            raise TidepoolError(error.code, f"{error.message} {advice}") from None
        raise
    if earlier and token.role is Role.BROKER:  # the one that names no other leads from SQLite
        others = tuple(each for each in enrolled.brokers if each != address)
        enrolled = msgspec.structs.replace(enrolled, brokers=earlier.brokers and (others or earlier.brokers))
    return complete(path, settings, token.authority_pem, enrolled)


def _enrol_again_if_known(token: JoinToken, request: EnrolRequest, key: str, path: Path) -> Enrolled:
    """Its certificate is not sent at first, since a damaged one would have it refused."""
    try:
        return _enrol(token, request, key)
    except TidepoolError as error:
        if error.code is Code.CONFLICT and not request.replace and Layout(path).identity.exists():
            with suppress(TidepoolError):
                certificate = Folder.load(path).credentials.certificate.read_text()
                return _enrol(token, msgspec.structs.replace(request, certificate=certificate), key)
        raise


def _enrol(token: JoinToken, request: EnrolRequest, key: str) -> Enrolled:
    request = msgspec.structs.replace(request, proof=prove_key(key, token.secret))
    config = ClientConfig(brokers=token.brokers, token=token.secret, ca=token.authority_pem)
    until = time.monotonic() + FALLING_SILENT_SECONDS
    path = f"{ENROL_PATH}?{LEVEL_PARAMETER}={OWN_LEVEL}"
    with closing(Transport(config, patience=JOIN_PATIENCE_SECONDS)) as transport:
        while True:
            try:
                response = transport.request("POST", path, msgspec.json.encode(request))
                return msgspec.json.decode(response.body, type=Enrolled)
            except TidepoolError as error:
                if error.subcode != Subcode.NAME_IN_USE or time.monotonic() > until:
                    raise
            time.sleep(0.5)


def _require_same_node(folder: Folder, token: JoinToken, name: str) -> None:
    same_pool = title_of(folder.credentials.authority.read_text()) == title_of(token.authority_pem)
    if not same_pool or (folder.identity.role, folder.name) != (token.role, name):
        raise TidepoolError(
            Code.CONFLICT,
            f"{folder.path} already belongs to {folder.identity.role} {folder.name}"
            f"{'' if same_pool else ' of another pool'}. Choose a new folder.",
        )
