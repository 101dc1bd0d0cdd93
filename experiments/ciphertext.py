"""Pages that are encrypted once, and that holders keep only as ciphertext, against the product's path.

    python -m experiments.ciphertext FOLDER SCRIPT...

The arguments are as for drills.unchanged.changes. Each program's memory is read twice, ten seconds apart.
Each path then saves the two states in turn to two holders, and the figures are medians for one such save.
The last holder's copy is restored and compared. See journal/ciphertext-on-holders.md.

Ciphertext cannot be compressed, so the runner compresses first, in *units*: a block's changed pages, or each
page alone. There is no manifest, pacing, handshake, reading back or compaction, so this is its floor.
"""

import mmap
import os
import socket
import statistics
import struct
import sys
import tempfile
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

import numpy as np
import zstandard
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from drills.bench import hops
from drills.bench.gauges import require
from drills.unchanged import changes, software
from drills.unchanged.case import read_case
from tidepool import process_tree
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.tables.arrays import PAGE, equal_runs
from tidepool.host.peers import stream

LAPS = 7
STEP_PAGES = 512
BATCH = struct.Struct("<I32s")  # its length and its hash, which a root would cover
UNIT = struct.Struct("<IHI12s")  # its block, which of its pages, its length and its nonce


class Job(hops.Job):
    async def load(self, path):
        with open(path, "rb") as file:
            file.readinto(self._pages)


class Host(hops.Agent):
    """It can also take either part in the other path."""

    async def start(self):
        self._listener, self._next = socket.create_server(("127.0.0.1", 0)), None
        self._log = os.open(self._folder / "log", os.O_CREAT | os.O_RDWR | os.O_APPEND)
        self._secret, self._key, self._prints = os.urandom(32), native.Key(), {}
        self._sent, write = 0, stream.Stream.write

        def counting(line, head, content):
            self._sent += len(head) + len(content)
            write(line, head, content)

        stream.Stream.write = counting
        return await super().start()

    async def port(self):
        return self._listener.getsockname()[1]

    async def connect(self, port):
        self._next = socket.create_connection(("127.0.0.1", port))

    async def accept(self):
        self._source = self._listener.accept()[0]

    async def sent(self):
        size, self._sent = self._sent, 0
        return size

    async def secret(self):
        return self._secret

    async def seal(self, pid, start, size, unit_pages):
        """The pause copies the changed pages, as the product's does."""
        held, buffer = [], np.empty((STEP_PAGES, PAGE), np.uint8)
        with open(f"/proc/{pid}/mem", "rb") as memory:
            for first in range(0, size // PAGE, STEP_PAGES):
                pages = buffer[: size // PAGE - first]
                os.preadv(memory.fileno(), [pages], start + first * PAGE)
                prints = self._key.fingerprints(pages)
                differ = np.flatnonzero((prints != self._prints.get(first, 0)).any(axis=1))
                self._prints[first] = prints
                held.append((differ + first, pages[differ]))
        cipher, packer = AESGCM(self._secret), zstandard.ZstdCompressor(level=1)
        for places, pages in held:
            parts = []
            for begin, end in equal_runs(places // unit_pages):
                nonce, own = os.urandom(12), places[begin:end].tolist()
                sealed = cipher.encrypt(nonce, packer.compress(pages[begin:end].reshape(-1).data), None)
                parts += (
                    UNIT.pack(own[0] // 16, sum(1 << each % 16 for each in own), len(sealed), nonce),
                    sealed,
                )
            if batch := b"".join(parts):
                self._next.sendall(BATCH.pack(len(batch), blake3(batch).digest()))
                self._next.sendall(batch)
                self._sent += BATCH.size + len(batch)
        self._next.sendall(bytes(BATCH.size))

    async def hold(self):
        room = memoryview(bytearray(2 * STEP_PAGES * PAGE))
        while True:
            size, digest = BATCH.unpack(head := self._source.recv(BATCH.size, socket.MSG_WAITALL))
            if batch := room[:size]:
                self._source.recv_into(batch, size, socket.MSG_WAITALL)
                require(blake3(batch).digest() == digest, "the ciphertext is whole")
                os.write(self._log, batch)
            if self._next:
                self._next.sendall(head)
                self._next.sendall(batch)
            if not size:
                return os.fsync(self._log)

    async def unseal(self, secret, size):
        cipher, log, at = AESGCM(secret), mmap.mmap(self._log, 0), 0
        state = np.zeros((size // PAGE, PAGE), np.uint8)
        while at < len(log):
            block, mask, length, nonce = UNIT.unpack_from(log, at)
            at += UNIT.size + length
            pages = np.frombuffer(
                zstandard.decompress(cipher.decrypt(nonce, log[at - length : at], None)), np.uint8
            )
            state[[16 * block + page for page in range(16) if mask >> page & 1]] = pages.reshape(-1, PAGE)
        return blake3(state.reshape(-1).data).digest()


def measure(states, mib, unit_pages):
    """CPU seconds on three hosts, and the MB that one hop carries and one holder writes."""
    with ExitStack() as stack:
        job, hosts = hops.Process(stack, Job, mib, False), hops.start_hosts(stack, Host, True)
        for source, target in pairwise(hosts):
            source.call("connect", target.call("port"))
            target.call("accept")
        saved, laps, memory = None, [], (job.pid, job.address, mib * hops.MIB)

        def spent():
            written = int(process_tree.read_fields(f"/proc/{hosts[2].pid}/io")["write_bytes"])
            return np.array([sum(host.cpu() for host in hosts), written / 1e6])

        for number in range(1, LAPS + 1):
            job.call("load", states[number % 2])
            before = spent()
            if unit_pages:
                hosts[0].ask("seal", *memory, unit_pages), hosts[1].ask("hold"), hosts[2].ask("hold")
                for host in hosts:
                    host.answer()
            else:
                taken, size, _ = hosts[0].call("capture", number, saved, None, *memory)
                hops.send(hosts, taken, size, False)
                for host, name in zip(hosts, (taken, saved, saved), strict=True) if saved else ():
                    host.call("drop", name)
                saved = taken
            cpu, written = spent() - before
            laps.append((cpu, hosts[0].call("sent") / 1e6, written))
        restore = ("unseal", hosts[0].call("secret"), memory[2]) if unit_pages else ("digest", saved)
        require(hosts[2].call(*restore) == job.call("digest"), "the copy is exact")
    return [statistics.median(column) for column in zip(*laps[2:], strict=True)]


def main():
    print(
        "| Program | Memory; changed, MB | CPU s; sent; written MB: product | Units of a block | Of a page |"
    )
    for case in map(read_case, map(Path, sys.argv[2:])):
        first, *_, last = changes._samples(case, software.prepare(case, Path(sys.argv[1], "software")))
        places = sorted(last)
        changed, mib = sum(first.get(each) != last[each] for each in places), len(places) * PAGE // hops.MIB
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            states = [Path(folder, name) for name in "ab"]
            for path, pages in zip(states, (first, last), strict=True):
                # The product would not send a page that has become zeros.
                path.write_bytes(b"".join(pages.get(each) or last[each][::-1] for each in places))
            del first, last, pages
            cells = ["{:.2f}; {:.1f}; {:.1f}".format(*measure(states, mib, unit)) for unit in (0, 16, 1)]
        print(
            f"| {case.name} | {mib * 1.048576:.0f}; {changed * PAGE / 1e6:.0f} | {' | '.join(cells)} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
