"""Drains, owners' limits and old certificates. A node reads the last two when a fault restarts it."""

import asyncio
import json
import time
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from random import Random

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from drills.history.errands.scene import TIDEPOOL, Scene, run
from drills.history.testimony import Certificates, Drain
from drills.record import Fault
from drills.scenario import Action
from tidepool.durable import write_file

_EMPTYING, _EMPTY_SECONDS = "15s", 8.0
_LIMITS = {"north-1-host1": {"network_rate": "16Mbit"}, "north-1-host2": {"daily_writes": "60MB"}}
_LIFE, _OLD, _EXPIRED = timedelta(days=365), timedelta(days=200), timedelta(days=400)


async def drain_labs(scene: Scene) -> None:
    """A drain is also noted as a reclaim, since it is a reason for a healthy job to move."""
    chance, labs = Random(scene.begin.seed), sorted({str(host.lab) for host in scene.nodes("host")})
    admin = scene.folder / "nodes" / "every-broker.toml"  # the first file names only the first broker
    made = await run("env", f"TIDEPOOL_CONFIG={scene.admin_file}", TIDEPOOL, "token", "user", "admin")
    write_file(admin, made.stdout.encode())
    tidepool = partial(run, "env", f"TIDEPOOL_CONFIG={admin}", TIDEPOOL)
    while scene.seconds_left > 0:
        lab = chance.choice(labs)
        hosts = tuple(host.name for host in scene.nodes("host") if host.lab == lab)
        scene.note(Fault(True, Action.RECLAIM, "drain", hosts))
        (await tidepool("drain", lab)).check_returncode()
        acknowledged = time.time()
        waited = await tidepool("drain", lab, "--wait", "--timeout", _EMPTYING)
        emptied = None if waited.returncode else time.time()
        await asyncio.sleep(_EMPTY_SECONDS)
        listing = await tidepool("drain", "--json")
        scene.note(Drain(hosts, acknowledged, emptied, f'"{lab}"' in listing.stdout))
        (await tidepool("undrain", lab)).check_returncode()
        scene.note(Fault(False, Action.RECLAIM, "drain", hosts))


async def limit_hosts(scene: Scene) -> None:
    for host in scene.nodes("host"):
        if limits := _LIMITS.get(host.name):
            file = Path(host.dir, "node.toml")
            settings = msgspec.toml.decode(file.read_bytes())
            settings["host"] |= limits
            write_file(file, msgspec.toml.encode(settings))
            if "daily_writes" in limits:  # its jobs will have to leave
                scene.note(Fault(True, Action.RECLAIM, "limit", (host.name,)))


async def age_certificates(scene: Scene) -> None:
    """A broker's stays valid, because a backup is taken with it. Half of the others' have expired."""
    chance = Random(scene.begin.seed)
    key = json.loads(Path(scene.nodes("broker")[0].dir, "credentials/pool.json").read_text())["authority_key"]
    files = {node: Path(node.dir, "credentials/node.pem") for node in scene.begin.nodes}
    for node, file in files.items():
        _sign_again(file, key, _OLD if node.role == "broker" else chance.choice([_OLD, _EXPIRED]))
    aged = time.time()
    await asyncio.sleep(scene.seconds_left)
    old = datetime.now(UTC) + _LIFE - _OLD
    still_old = [node.name for node, file in files.items() if _read(file).not_valid_after_utc < old]
    scene.note(Certificates(aged, still_old))


def _read(file: Path) -> x509.Certificate:
    return x509.load_pem_x509_certificate(file.read_bytes())


def _sign_again(file: Path, authority_key: str, age: timedelta) -> None:
    """As if the pool had issued it that long ago."""
    young = _read(file)
    builder = x509.CertificateBuilder(
        young.issuer,
        young.subject,
        young.public_key(),
        young.serial_number,
        (young.not_valid_before_utc - age).replace(tzinfo=None),
        (young.not_valid_after_utc - age).replace(tzinfo=None),
        list(young.extensions),
    )
    key = load_pem_private_key(authority_key.encode(), None)
    old = builder.sign(key, young.signature_hash_algorithm)  # type: ignore[arg-type]
    heading = f"Valid until {old.not_valid_after_utc.isoformat()}\n"
    write_file(file, heading.encode() + old.public_bytes(Encoding.PEM))
