"""What a machine measures of itself."""

import os
import shutil
import subprocess
from pathlib import Path

import msgspec

from drills.spread.firewall import NFT_TURN, chain, replace_table
from drills.spread.notes import Crossed, Spent, Usage
from drills.spread.share import Share
from tidepool import process_tree
from tidepool.model.views import Role

_SECTOR = 512


def usage(share: Share) -> Usage:
    ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
    memory = process_tree.read_fields("/proc/meminfo")
    servers: dict[str, Spent] = {}
    for node in share.with_role(Role.BROKER, Role.SITE):
        if process := share.process(node):
            servers |= spent_by_server(node.name, process.pid)
    in_use = _bytes(memory["MemTotal"]) - _bytes(memory["MemAvailable"])
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    busy, sectors = max(((int(each[12]), int(each[9])) for each in disks), default=(0, 0))
    devices = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    sent = max((int(each[9]) for each in devices if each[0] != "lo"), default=0)
    idle, disk = ticks[3] + ticks[4], shutil.disk_usage(share.path).used
    return Usage(idle, sum(ticks), in_use, disk, servers, ticks[7], busy / 1000, sectors * _SECTOR, sent)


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
        abroad = share.firewall.abroad()
        chains = (
            chain("filter", hook, [f"ip {end} {abroad} counter name {name}"], priority=0)
            for hook, end, name in (("output", "daddr", "sent"), ("input", "saddr", "received"))
        )
        replace_table("uplink", "counter sent {}", "counter received {}", *chains)

    def read(self) -> Crossed:
        with NFT_TURN:
            listed = subprocess.check_output(["nft", "--json", "reset counters table ip drill_uplink"])
        items = msgspec.json.decode(listed)["nftables"]
        return Crossed(**{each["counter"]["name"]: each["counter"]["bytes"] for each in items[1:]})
