"""A short-lived process that finds the blocks of mapped files that have changed, and stages copies of them.

It is a process so that it has a core to itself, and so that the SIGBUS from a file cut short or a bad sector
kills nothing else. It ends when its socket does.

A block's *tag* is its GMAC under a key that is new for each capture. No job sees a key or a tag, so two
different blocks share a tag with a chance below 2^-115, whatever their content.
"""

import marshal
import mmap
import os
import resource
import socket
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from io import BufferedRWPair

TAG_BYTES = 16
ANSWER_SECONDS = 60.0
_WHILE_RUNNING, _WHILE_STILL = b"r", b"s"


def new_key() -> bytes:
    return os.urandom(16)


def tagger(key: bytes) -> Callable[[bytes | memoryview], bytes]:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM  # 6 MiB, which an idle agent is spared

    # One nonce will do, since nothing is encrypted and the tags are as secret as the key.
    return partial(AESGCM(key).encrypt, bytes(12), b"")


class Sweeper:
    """The agent's end. Every method raises `OSError` if the process has died or hangs."""

    def __init__(self, files: list[int], staging: int) -> None:
        self._staging = staging
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                pass_fds=[*files, staging],
            )
        self._socket.settimeout(ANSWER_SECONDS)
        self._count = 0

    def assign(self, key: bytes, unit: int, files: list[int], positions: list[int], tags: bytes) -> None:
        """Gives each block's descriptor, position and tag. The Nth is staged at offset N x `unit`."""
        self._count = len(files)
        self._socket.sendall(marshal.dumps(marshal.dumps((self._staging, key, unit, files, positions, tags))))

    def begin(self, still: bool) -> None:
        """Starts a sweep. `still` promises that nothing writes to the files until `finish` returns."""
        self._socket.sendall(_WHILE_STILL if still else _WHILE_RUNNING)

    def finish(self) -> bytes:
        """For each block, whether any sweep so far has staged it."""
        self._socket.settimeout(ANSWER_SECONDS)
        with self._socket.makefile("rb") as answers:
            staged = answers.read(self._count)
        if len(staged) != self._count:
            raise OSError("A sweeper has died")
        return staged

    def close(self) -> None:
        self._socket.close()
        self._process.kill()
        self._process.wait()


def _serve(link: BufferedRWPair) -> None:
    staging, key, unit, files, positions, joined_tags = marshal.loads(marshal.load(link))
    tag = tagger(key)
    tags = [joined_tags[at : at + TAG_BYTES] for at in range(0, len(joined_tags), TAG_BYTES)]
    views = {file: memoryview(mmap.mmap(file, 0, prot=mmap.PROT_READ)) for file in set(files)}
    blocks = [views[file][at * unit : (at + 1) * unit] for file, at in zip(files, positions, strict=True)]
    staged = bytearray(len(blocks))
    while order := link.read(1):
        for index, block in enumerate(blocks):
            if (found := tag(block)) != tags[index]:
                # A running job may write between two reads, and the tag must be that of what is staged.
                content = block if order == _WHILE_STILL else bytes(block)
                if os.pwrite(staging, content, index * unit) != unit:
                    return
                tags[index], staged[index] = found if content is block else tag(content), True
        link.write(staged)
        link.flush()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    try:
        _serve(socket.socket(fileno=0).makefile("rwb"))
    except (OSError, ValueError, EOFError, KeyboardInterrupt):
        sys.exit(1)  # the agent does without it
