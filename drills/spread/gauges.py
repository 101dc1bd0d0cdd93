"""What a machine measures of itself."""

import os
import shutil
import socket
import subprocess
from pathlib import Path

import msgspec

from drills.spread.notes import Crossed, Spent, Usage
from drills.spread.share import Share
from tidepool import process_tree
from tidepool.model.views import Role

_TABLE = "ip drill"


def usage(share: Share) -> Usage:
    ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
    memory = process_tree.read_fields("/proc/meminfo")
    servers: dict[str, Spent] = {}
    for node in share.with_role(Role.BROKER, Role.SITE):
        if process := share.process(node):
            servers |= spent_by_server(node.name, process.pid)
    in_use = _bytes(memory["MemTotal"]) - _bytes(memory["MemAvailable"])
    return Usage(ticks[3] + ticks[4], sum(ticks), in_use, shutil.disk_usage(share.path).used, servers)


def spent_by_server(name: str, pid: int) -> dict[str, Spent]:
    """A broker's children are its ledger member and its vault, in the order in which they last started."""
    pids = {name: pid}
    for child in process_tree.children(pid):
        program = process_tree.read_fields(f"/proc/{child}/status").get("Name")
        pids.setdefault(f"{name}-ledger" if program == "etcd" else f"{name}-vault", child)
    return {part: spent for part, each in pids.items() if (spent := _spent_by(each))}


def _spent_by(pid: int) -> Spent | None:
    try:
        fields = Path(f"/proc/{pid}/stat").read_text("latin-1").rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    ticks, pages = int(fields[11]) + int(fields[12]), int(fields[21])
    return Spent(ticks / os.sysconf("SC_CLK_TCK"), pages * os.sysconf("SC_PAGE_SIZE"))


def _bytes(kilobytes: str) -> int:
    return int(kilobytes.split()[0]) << 10


class UplinkMeter:
    """Has the kernel count this machine's packets to and from other campuses. It needs root and `nft`."""

    def __init__(self, share: Share) -> None:
        homes, campus = share.kit.homes(), share.nodes[0].grant.campus
        abroad = {homes[node.name] for node in share.kit.scenario.nodes() if node.campus != campus}
        ips = "{ " + ", ".join(sorted(map(socket.gethostbyname, abroad))) + " }"
        chains = (
            f"chain {name} {{ type filter hook {hook} priority 0; ip {end} {ips} counter name {name}; }}"
            for hook, end, name in (("output", "daddr", "sent"), ("input", "saddr", "received"))
        )
        table = "\n".join([f"table {_TABLE} {{", "counter sent {}", "counter received {}", *chains, "}"])
        _nft("-f", "-", rules=f"table {_TABLE}\ndelete table {_TABLE}\n{table}\n")

    def read(self) -> Crossed:
        items = msgspec.json.decode(_nft("--json", f"reset counters table {_TABLE}"))["nftables"]
        return Crossed(**{each["counter"]["name"]: each["counter"]["bytes"] for each in items[1:]})


def _nft(*arguments: str, rules: str = "") -> str:
    return subprocess.check_output(["nft", *arguments], input=rules, text=True)
