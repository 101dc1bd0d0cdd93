"""`tidepool doctor`: what is wrong with this machine or one of its nodes. It changes nothing."""

import asyncio
import shutil
import ssl
import tempfile
from collections.abc import AsyncIterator, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from tidepool.broker.replication.process import NEEDS_ETCD, OLDEST_ETCD, etcd_version
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.sandbox import cgroups
from tidepool.drivers.sandbox.folders import walk
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.host.lending import awake, status
from tidepool.host.servers.memory import Known, Memory
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import ALLOW_UNSAFE, HostInfo
from tidepool.model.ids import Address
from tidepool.model.spec import GIB
from tidepool.model.units import format_size
from tidepool.model.upkeep import HEALTH_PATH, BrokerHealth
from tidepool.net.addresses import split_address
from tidepool.net.dialling import dial
from tidepool.net.http import client_session
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import client_context
from tidepool.node import service
from tidepool.node.enrolment import Servers
from tidepool.node.folder import Folder
from tidepool.node.known_brokers import KnownBrokers
from tidepool.node.servers import ask_for_neighbours, ask_for_servers

LEAST_FREE_BYTES = GIB
EXPIRY_WARNING = timedelta(days=30)
ANSWER_SECONDS = 5.0
NO_CONTROLLER = "The brokers name none. See that most of them run, or add one: tidepool site join"


class Finding(NamedTuple):
    subject: str
    is_well: bool
    text: str  # with the fix, if it is not well
    is_warning: bool = False  # it is well only if the administrator has chosen so


async def examine_machine() -> AsyncIterator[Finding]:
    yield await _sandbox(Path(tempfile.gettempdir()))
    yield await _snapshots(Path(tempfile.gettempdir()))
    yield _job_limits(None)
    yield _etcd(needed=False)
    yield _disk(Path.cwd())


async def examine_node(folder: Folder) -> AsyncIterator[Finding]:
    role = folder.identity.role
    if role is Role.HOST:
        yield await _sandbox(folder.path)
        yield await _snapshots(folder.path)
        yield _privacy(Path("/proc/self/mounts").read_text(), folder.path.absolute() == service.HOME / role)
        for finding in _ask_agent(folder):
            yield finding
    yield _disk(
        folder.data if folder.data.exists() else folder.path, folder.host.disk if role is Role.HOST else 0
    )
    yield (certificate := _certificate(folder, datetime.now(UTC)))
    if not certificate.is_well:
        return
    known = Memory(folder.data / "known.json").known if role is Role.HOST else Known()
    brokers = [*([folder.local_address] if role is Role.BROKER else []), *known.brokers]
    brokers += KnownBrokers(folder).addresses
    async with client_session(client_context(folder.credentials), folder.source_ip) as http:
        told = await ask_for_servers(http, list(dict.fromkeys(brokers)))
        neighbours = await ask_for_neighbours(http, told.brokers) if told and role is Role.HOST else []
        ledger = await _ledger(http, folder.local_address) if role is Role.BROKER else []
    servers = told or Servers(tuple(brokers), known.controllers)
    if role is Role.BROKER:
        yield _etcd(needed=len(set(servers.brokers)) > 1)
    reached = await _reach(folder, Role.BROKER, servers.brokers or brokers)
    if told is None and any(finding.is_well for finding in reached):
        advice = "Most brokers must be running. If they are, read their logs."
        reached.append(Finding("Pool", False, f"No broker will name the pool's servers. {advice}"))
    if role is Role.HOST:
        reached += await _reach(folder, Role.SITE, servers.controllers or known.controllers)
        if told and not told.controllers:
            reached.append(Finding("Controller", False, NO_CONTROLLER))
        reached += await _reach_hosts(folder, neighbours)
    for finding in (*reached, *ledger):
        yield finding


async def _ledger(http: aiohttp.ClientSession, broker: Address) -> list[Finding]:
    """In the running broker's own words. That it does not answer is another finding."""
    try:
        async with asyncio.timeout(ANSWER_SECONDS):
            async with http.get(
                f"https://{broker}{HEALTH_PATH}", server_hostname=tls_name(Role.BROKER)
            ) as answer:
                health = msgspec.json.decode(await answer.read(), type=BrokerHealth)
    except (OSError, aiohttp.ClientError, msgspec.DecodeError):
        return []
    troubles = (*(() if health.ready else (health.state,)), *health.warnings)
    return [*(Finding("Ledger", False, trouble) for trouble in troubles), *map(risk_finding, health.risks)]


def risk_finding(risk: str) -> Finding:
    """A pool on one disk or without backups works, and may be meant so."""
    return Finding("Stored data", True, risk, is_warning=True)


async def _sandbox(folder: Path) -> Finding:
    try:
        await ProcessRuntime().probe(folder)
    except TidepoolError as error:
        return Finding("Sandbox", False, error.message)
    except OSError as error:
        return Finding(
            "Sandbox", False, f"Cannot write in {folder}: {error.strerror}. Check its owner and room."
        )
    return Finding("Sandbox", True, "A test job ran.")


async def _snapshots(folder: Path) -> Finding:
    try:
        await SnapshotRuntime().probe(folder)
    except TidepoolError as error:
        return Finding(
            "Snapshots", False, f'Only jobs with checkpoint = "exit" can run here: {error.message}'
        )
    return Finding("Snapshots", True, "A test job was saved and restored.")


def _privacy(mounts: str, is_service: bool) -> Finding:
    """Only root can hide a process's arguments."""
    options = [words[3] for words in map(str.split, mounts.splitlines()) if words[1] == "/proc"]
    if any("hidepid=" in each for each in options[-1:]):
        return Finding("Privacy", True, "/proc has hidepid, so other users cannot see jobs' processes.")
    if is_service and service.JOBS_ARE_HIDDEN.exists():
        return Finding("Privacy", True, "Jobs' processes are closed to other users.")
    shown = (
        "Other users of this machine can see the arguments of jobs' programs in `ps`, but not their `env`."
    )
    if is_service:
        return Finding("Privacy", False, f"{shown}\nSee `systemctl status tidepool-privacy`.")
    return Finding("Privacy", True, f"{shown}\nA host that joins with --service hides them.")


def _ask_agent(folder: Folder) -> Iterator[Finding]:
    """Only a running agent knows what its service was given."""
    try:
        agent = status.ask(folder.path)
    except (OSError, TidepoolError) as error:
        yield Finding("Job limits", False, f"Cannot ask the agent: {error}")
        return
    yield _job_limits(agent)
    if agent:
        yield _safeguards(agent.unsafe)
    if agent and agent.sleep_problem:
        problem = f"The machine may suspend under its jobs: {agent.sleep_problem.rstrip('.')}."
        yield Finding("Sleep", False, f"{problem}\n{awake.POLKIT_FIX}")
    if agent and agent.kvm_problem:
        yield Finding("KVM", True, f"Not used, so guests are emulated: {agent.kvm_problem.rstrip('.')}.")


def _safeguards(unsafe: str) -> Finding:
    """An unsafe host is not wrong in itself, as the administrator may have allowed it."""
    if unsafe:
        return Finding("Safeguards", True, f"This host is unsafe. {unsafe}\n{ALLOW_UNSAFE}", is_warning=True)
    return Finding("Safeguards", True, "The agent sees signals that others send to jobs, and a full disk.")


def _job_limits(agent: status.Status | None) -> Finding:
    if agent and agent.in_cgroups:
        return Finding("Job limits", True, "Kept by cgroups: memory, processes and cores.")
    sampled = "memory is sampled, and cores are not limited"
    if not cgroups.has_controllers(cgroups.ROOT):
        return Finding("Job limits", True, f"This machine lacks cgroup v2's controllers, so {sampled}.")
    if agent:
        fix = "Run it as its systemd service, or with Delegate=yes."
        return Finding("Job limits", True, f"No cgroup is delegated to the agent, so {sampled}. {fix}")
    return Finding(
        "Job limits", True, f"Kept by cgroups if the agent runs as its service. If not, {sampled}."
    )


def _etcd(needed: bool) -> Finding:
    version = etcd_version()
    if version >= OLDEST_ETCD:
        return Finding("etcd", True, f"Version {'.'.join(map(str, version))}.")
    problem = "Too old" if version else "Missing, or does not run"
    if needed:
        return Finding("etcd", False, f"{problem}. {NEEDS_ETCD}")
    return Finding("etcd", True, f"{problem}, which matters only on one of several brokers.")


def _disk(path: Path, lent: int = 0) -> Finding:
    free = shutil.disk_usage(path).free
    said = f"{format_size(free)} is free in {path}"
    if free < LEAST_FREE_BYTES:
        return Finding("Disk", False, f"Only {said}. Free some, or use a larger disk.")
    if lent > free and lent > free + sum(entry.st_blocks * 512 for _, entry in walk(path)):
        return Finding("Disk", False, f"{said}, but it lends {format_size(lent)}. Lower `disk` in node.toml.")
    return Finding("Disk", True, f"{said}.")


def _certificate(folder: Folder, now: datetime) -> Finding:
    files = folder.credentials
    fix = "Restore credentials/ from a backup, or revoke the node and join under a new name."
    try:
        client_context(files)  # which checks that the key goes with the certificate
        own, authority = (
            x509.load_pem_x509_certificate(path.read_bytes()) for path in (files.certificate, files.authority)
        )
        own.verify_directly_issued_by(authority)
    except (OSError, ValueError, InvalidSignature):
        return Finding("Certificate", False, f"Its files are missing, damaged or not each other's. {fix}")
    until = min(own.not_valid_after_utc, authority.not_valid_after_utc)
    if until - now < EXPIRY_WARNING:
        advice = "Check the clock. If it is right, start the node: it renews by itself, or logs why not."
        return Finding("Certificate", False, f"It is valid only until {until:%Y-%m-%d}. {advice}")
    if files.key.stat().st_mode & 0o077:
        return Finding("Certificate", False, f"Its key is open to other users. Run: chmod 600 {files.key}")
    return Finding(
        "Certificate", True, "It does not expire." if until.year == 9999 else f"Valid until {until:%Y-%m-%d}."
    )


async def _reach(folder: Folder, role: Role, addresses: Sequence[Address]) -> list[Finding]:
    return list(await asyncio.gather(*(_dial(folder, role, address) for address in sorted(set(addresses)))))


async def _dial(folder: Folder, role: Role, address: Address) -> Finding:
    subject = "Broker" if role is Role.BROKER else "Controller"
    error = await _shake_hands(folder, folder.route_to(address), tls_name(role))
    if error is None:
        return Finding(subject, True, f"{address} answers.")
    if isinstance(error, ssl.SSLError):
        problem = f"is not a {subject.lower()} of this pool, or has another key. See what listens there."
    elif isinstance(error, ConnectionRefusedError):
        problem = f"refuses connections. Start it there: tidepool {role} run DIR"
    else:
        problem = (
            f"is out of reach ({_why(error)}). Check its machine, the firewall, and `listen` in node.toml."
        )
    return Finding(subject, False, f"{address} {problem}")


async def _reach_hosts(folder: Folder, neighbours: list[HostInfo]) -> list[Finding]:
    """Nothing here is wrong, since hosts that cannot dial each other meet at a relay."""
    findings = []
    if any(host.name == folder.name and not host.address for host in neighbours):
        where = folder.settings.advertise or f"TCP port {split_address(folder.listen)[1]}"
        findings.append(
            Finding("Own port", True, f"Its controller cannot dial this host at {where}, so it dials out.")
        )
    others = {
        host: at
        for host in neighbours
        if (at := host.address or host.own_address) and host.name != folder.name
    }
    dials = (_shake_hands(folder, others[host], tls_name(Role.HOST, host.name)) for host in others)
    errors = dict(zip(others, await asyncio.gather(*dials), strict=True))
    if reached := {host.lab for host, error in errors.items() if not error}:
        findings.append(Finding("Other labs", True, f"Hosts answer in {', '.join(sorted(reached))}."))
    if failed := {host: error for host, error in errors.items() if error and host.lab not in reached}:
        ports = ", ".join(map(str, sorted({split_address(others[host])[1] for host in failed})))
        lines = [
            "These hosts are behind a firewall or NAT, and cannot be dialled from here:",
            *(f"  {host.name} in {host.lab}, at {others[host]} ({_why(failed[host])})" for host in failed),
            f"They dial this host, or use a relay. Without NAT, opening TCP port {ports} avoids that.",
        ]
        findings.append(Finding("Other labs", True, "\n".join(lines)))
    return findings


def _why(error: OSError) -> str:
    return "something else answers" if isinstance(error, ssl.SSLError) else error.strerror or "no answer"


async def _shake_hands(folder: Folder, address: Address, name: str) -> OSError | None:
    try:
        async with asyncio.timeout(ANSWER_SECONDS):
            _, writer = await asyncio.open_connection(
                sock=await dial(address, folder.source_ip),
                ssl=client_context(folder.credentials),
                server_hostname=name,
            )
    except OSError as error:
        return error
    writer.transport.abort()
    return None
