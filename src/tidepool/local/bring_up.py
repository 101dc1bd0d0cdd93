"""Makes a local pool by the steps of a real deployment. Every step is skipped if it was done before."""

import asyncio
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from tidepool.broker.replication.process import NEEDS_ETCD, has_etcd
from tidepool.client import Client, ClientConfig
from tidepool.client.deployment import admin_config, init_pool, join_pool
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.durable import make_directory, write_file
from tidepool.local.plan import Node, Plan
from tidepool.local.pool import PLAN_FILE, LocalPool
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.views import Role
from tidepool.node.create import write_settings
from tidepool.node.folder import ADMIN_FILE, Folder, Layout, writing_in
from tidepool.node.running import locked
from tidepool.node.tokens import JoinToken

_JOINS_AT_ONCE = 8


def bring_up(path: Path, plan: Plan) -> LocalPool:
    """Returns once every host is ready. If that fails, what it started is stopped again."""
    plan.check()
    _require_sandbox()
    if plan.brokers > 1 and not has_etcd():
        raise TidepoolError(Code.UNFIT_MACHINE, NEEDS_ETCD)
    with writing_in(path):
        make_directory(path)
    with locked(path, "Another `tidepool local up`"):
        return _start(path, plan)


def _start(path: Path, plan: Plan) -> LocalPool:
    earlier = _record_plan(path, plan)
    pool = LocalPool(path, plan)
    stopped = [node for node in pool.nodes if pool.process(node) is None]
    try:
        pool.resume(*(node.name for node in pool.nodes))
        if earlier and earlier.broker_settings != plan.broker_settings:
            _change_broker_settings(pool)
        with Client(_start_founder(pool)) as admin:
            _start_other_brokers(pool, admin)
            _start_campuses(pool, admin)
    except BaseException:
        pool.kill(*(node.name for node in stopped))
        raise
    return pool


def _require_sandbox() -> None:
    with tempfile.TemporaryDirectory(prefix="tidepool-") as folder:
        asyncio.run(ProcessRuntime().probe(Path(folder)))


def _record_plan(path: Path, plan: Plan) -> Plan | None:
    """Returns the plan that was there before."""
    earlier = LocalPool.open(path).plan if (path / PLAN_FILE).exists() else None
    if not earlier and any((path / name).exists() for name in ("nodes", "client.toml")):
        raise TidepoolError(
            Code.CONFLICT, f"{path} has files that a pool would overwrite. Choose a new folder."
        )
    if earlier and (earlier.network, earlier.port) != (plan.network, plan.port):
        raise TidepoolError(Code.CONFLICT, f"Another pool has just been made in {path}. Run this again.")
    write_file(path / PLAN_FILE, msgspec.json.format(msgspec.json.encode(plan)), 0o644)
    return earlier


def _change_broker_settings(pool: LocalPool) -> None:
    for node in pool.with_role(Role.BROKER):
        if _has_joined(pool, node):
            settings = Folder.load(pool.folder(node)).settings
            write_settings(pool.folder(node), msgspec.structs.replace(settings, broker=node.settings.broker))
            pool.kill(node.name)


def _start_founder(pool: LocalPool) -> ClientConfig:
    """Also starts the brokers that joined on an earlier occasion, since the ledger needs most of them."""
    brokers = pool.with_role(Role.BROKER)
    founder = brokers[0]
    if not _has_joined(pool, founder):
        init_pool(pool.folder(founder), founder.name, founder.grant.campus, founder.settings)
    addresses = tuple(broker.settings.listen for broker in brokers)
    config = msgspec.structs.replace(admin_config(Folder.load(pool.folder(founder))), brokers=addresses)
    joined = [broker for broker in brokers if _has_joined(pool, broker)]
    # After a recovery, whichever broker led has the only token that is still an administrator's.
    if files := [file for broker in joined if (file := pool.folder(broker) / ADMIN_FILE).exists()]:
        newest = max(files, key=lambda file: file.stat().st_mtime)
        config = msgspec.structs.replace(config, token=ClientConfig.load(newest).token)
    write_file(pool.client_file, config.to_toml().encode())
    pool.launch(joined)
    pool.wait_until_listening(joined)
    return config


def _start_other_brokers(pool: LocalPool, admin: Client) -> None:
    brokers = _unrevoked(pool.with_role(Role.BROKER), admin)
    for broker in brokers:  # each needs a token of its own
        _join(pool, admin, [broker])
    pool.launch(brokers)
    pool.wait_for(
        brokers, lambda nodes: [node for node in nodes if not pool.broker_state(node).ready], "ready"
    )


def _start_campuses(pool: LocalPool, admin: Client) -> None:
    nodes = _unrevoked(pool.with_role(Role.SITE, Role.HOST), admin)
    if not all(_has_joined(pool, node) for node in nodes):
        admin.admin.apply_fleet(pool.plan.fleet.plans)
        _join(pool, admin, nodes)
    sites, hosts = ([node for node in nodes if node.role is role] for role in (Role.SITE, Role.HOST))
    pool.launch(sites + hosts)
    pool.wait_until_listening(sites)

    def out_of_touch(awaited: list[Node]) -> list[Node]:
        in_touch = {host.name for host in admin.hosts() if host.state.in_touch}
        return [host for host in awaited if host.name not in in_touch]

    pool.wait_for(hosts, out_of_touch, "ready")


def _unrevoked(nodes: list[Node], admin: Client) -> list[Node]:
    revoked = {member.name for member in admin.admin.members() if member.revoked}
    return [node for node in nodes if node.name not in revoked]


def _join(pool: LocalPool, admin: Client, nodes: list[Node]) -> None:
    new = [node for node in nodes if not _has_joined(pool, node)]
    tokens = {
        grant: JoinToken.decode(admin.admin.add_join_token(grant))
        for grant in dict.fromkeys(node.grant for node in new)
    }
    with ThreadPoolExecutor(_JOINS_AT_ONCE) as threads:
        list(threads.map(lambda n: join_pool(pool.folder(n), tokens[n.grant], n.name, n.settings), new))


def _has_joined(pool: LocalPool, node: Node) -> bool:
    return Layout(pool.folder(node)).identity.exists()
