"""What each step of a save costs by itself, in CPU seconds a GiB. See journal/save-roofline.md.

python -m experiments.save_roofline
"""

import asyncio
import hashlib
import mmap
import os
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import zlib
from pathlib import Path

import aiohttp
import numpy as np
import uvloop
import zstandard
from aiohttp import web
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

PAGE, BLOCK, MIB, GIB = 2**12, 2**16, 2**20, 2**30
SIZE = GIB // 2


def timed(name, work):
    runs = []
    for _ in range(3):
        began, wall = time.process_time(), time.monotonic()
        work()
        runs.append(((time.process_time() - began) * GIB / SIZE, (time.monotonic() - wall) * GIB / SIZE))
    print(f"| {name} | " + ", ".join(f"{cpu:.2f}" for cpu, _ in runs) + f" | {min(w for _, w in runs):.2f} |")


def each(view, step, work):
    def run():
        for offset in range(0, SIZE, step):
            work(view[offset : offset + step], offset)

    return run


def in_memory(view):
    words, other = np.frombuffer(view, np.uint64), np.ones(SIZE // 8, np.uint64)
    gmac, nonce = AESGCM(os.urandom(16)), bytes(12)
    timed("Read once", words.max)
    timed("Copy to memory in use", lambda: np.copyto(other, words))
    timed("Copy to new memory", lambda: mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE).write(view))
    for name, step in (("4 KiB", PAGE), ("64 KiB", BLOCK)):
        timed(f"GMAC of each {name}", each(view, step, lambda part, _: gmac.encrypt(nonce, b"", part)))
        timed(f"BLAKE3 of each {name}", each(view, step, lambda part, _: blake3(part).digest()))
    timed("SHA-256 of each 4 KiB", each(view, PAGE, lambda part, _: hashlib.sha256(part).digest()))
    timed("CRC-32 of each 64 KiB", each(view, BLOCK, lambda part, _: zlib.crc32(part)))
    packer, unpacker = zstandard.ZstdCompressor(level=1), zstandard.ZstdDecompressor()
    timed(
        "zstd of noise, and back", each(view, MIB, lambda part, _: unpacker.decompress(packer.compress(part)))
    )


def on_disk(view, folder):
    file = os.open(folder / "pages", os.O_RDWR | os.O_CREAT)
    direct = os.open(folder / "pages", os.O_RDWR | os.O_DIRECT)

    def write(descriptor, anew):
        if anew:
            os.ftruncate(descriptor, 0)
        each(view, MIB, lambda part, offset: os.pwrite(descriptor, part, offset))()
        os.fdatasync(descriptor)

    def read(descriptor, step):
        buffer = mmap.mmap(-1, step)
        for offset in np.random.default_rng(1).permutation(SIZE // step).tolist():
            os.preadv(descriptor, [buffer], offset * step)

    timed("Delete a file, write another and sync", lambda: write(file, anew=True))
    timed("Overwrite and sync", lambda: write(file, anew=False))
    for name, step in (("4 KiB", PAGE), ("1 MiB", MIB)):
        timed(f"Read from the cache, {name} at a time", lambda step=step: read(file, step))
    timed("Overwrite past the cache", lambda: write(direct, anew=False))
    for name, step in (("64 KiB", BLOCK), ("1 MiB", MIB)):
        timed(f"Read past the cache, {name} at a time", lambda step=step: read(direct, step))
    memory = os.memfd_create("pages")
    timed("Free a file in memory, and fill another", lambda: write(memory, anew=True))
    timed("Overwrite a file in memory", lambda: write(memory, anew=False))


def on_the_wire(view, folder):
    key, certificate = folder / "key", folder / "certificate"
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=localhost"
    subprocess.run([*make.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(cafile=certificate)
    server.load_cert_chain(certificate, key)

    def plain_tls():
        near, far = socket.socketpair()

        def drain():
            with server.wrap_socket(far, server_side=True) as stream:
                buffer, left = bytearray(MIB), SIZE
                while left:
                    left -= stream.recv_into(buffer)

        (thread := threading.Thread(target=drain)).start()
        with client.wrap_socket(near, server_hostname="localhost") as stream:
            each(view, MIB, lambda part, _: stream.sendall(part))()
            thread.join()

    async def websocket():
        async def drain(request):
            await (stream := web.WebSocketResponse(compress=False)).prepare(request)
            async for _ in stream:
                pass
            return stream

        (app := web.Application()).router.add_get("/", drain)
        await (runner := web.AppRunner(app)).setup()
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=server).start()
        url = f"https://127.0.0.1:{runner.addresses[0][1]}"
        async with (
            aiohttp.ClientSession() as http,
            http.ws_connect(url, ssl=client, server_hostname="localhost") as stream,
        ):
            for offset in range(0, SIZE, MIB // 4):
                await stream.send_bytes(bytes(view[offset : offset + MIB // 4]))
        await runner.cleanup()

    timed("TLS on blocking sockets, both ends", plain_tls)
    timed("A websocket over TLS on uvloop, both ends", lambda: uvloop.run(asyncio.wait_for(websocket(), 60)))


if __name__ == "__main__":
    state = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)
    state.write(np.random.default_rng().bytes(SIZE))
    print("| Step | CPU s a GiB, three runs | Wall s a GiB, at best |\n|---|--:|--:|")
    in_memory(memoryview(state))
    with tempfile.TemporaryDirectory() as temporary:
        on_disk(memoryview(state), Path(temporary))
        on_the_wire(memoryview(state), Path(temporary))
