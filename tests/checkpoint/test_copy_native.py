"""The fingerprint is the hash that its proof is about, and a bus error ends nothing."""

import errno
import mmap
import os
import signal
import struct
import subprocess
import sys
import threading
from ctypes import byref
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.copy_helpers import PAGE, noise
from tidepool import linux
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.blocks import Blocks
from tidepool.checkpoint.capture.native import address

BLOCK = 16 * PAGE


def by_the_definition(key, page):
    words, message = struct.unpack_from("=1072I", key), struct.unpack("=1024I", page)
    sums = []
    for shift in range(0, 64, 16):
        keyed = [(word + words[at + shift]) % 2**32 for at, word in enumerate(message)]
        sums.append(sum(a * b for a, b in zip(keyed[::2], keyed[1::2], strict=True)) % 2**64)
    folds = [low | high << 64 for low, high in struct.iter_unpack("=QQ", key[4288 : native.KEY_BYTES])]
    halves = folds[:5], folds[5:]
    return np.array([sum(map(int.__mul__, half, [*sums, 1])) % 2**128 >> 64 for half in halves], np.uint64)


@pytest.mark.parametrize("vectors", [0, 256, 512])
def test_all_loops_compute_the_defined_hash(vectors):
    native.calls().use_vectors(vectors)
    try:
        key = native.Key()
        secret = key.bytes.tobytes()
        for page in (noise(PAGE), b"\xff" * PAGE, bytes(PAGE), bytes(PAGE - 1) + b"\x80"):
            expected = by_the_definition(secret, page) ^ by_the_definition(secret, bytes(PAGE))
            assert (key.fingerprints(np.frombuffer(page, np.uint8)) == expected).all()
    finally:
        native.calls().use_vectors(512)


def test_every_bit_of_a_page_counts_and_every_key_is_new():
    key, found = native.Key(), set()
    for bit in range(8):
        pages = np.eye(PAGE, dtype=np.uint8) << bit
        found |= {each.tobytes() for each in key.fingerprints(pages)}
    assert len(found - {bytes(16)}) == 8 * PAGE
    assert native.Key().fingerprints(pages[0]).tobytes() not in found


def test_a_file_that_is_cut_short_under_the_loop_ends_nothing():
    """One thread cuts and regrows a mapped file, so a page often goes after it was found resident."""
    key, blocks, file = native.Key(), Blocks.blank(128), linux.memfd_create("cut")
    content, is_over, errors = noise(128 * BLOCK), threading.Event(), []
    os.pwrite(file, content, 0)
    mapped = np.frombuffer(mmap.mmap(file, 0), np.uint8)
    blocks.rows["size"], blocks.rows["position"], blocks.rows["former"] = len(content), range(128), -1
    prints = np.empty((16, 2), np.uint64)  # which every row overwrites

    def cut():
        while not is_over.is_set():
            os.ftruncate(file, 0)
            os.pwrite(file, content, 0)

    native.calls().catch_bus_errors()
    (cutter := threading.Thread(target=cut)).start()
    try:
        while errors.count(errno.ENODATA) < 200:
            task = native.Task(b"", file, address(mapped), 128, count=128)
            task.rows, task.prints, task.slots = map(address, (blocks.rows, prints, blocks.slots))
            errors.append(native.calls().scan(byref(native.Pass(address(key.bytes))), byref(task)))
    finally:
        is_over.set()
        cutter.join()
        os.close(file)
    assert set(errors) <= {0, errno.ENODATA}


def test_a_forked_child_may_free_its_parents_held_pages_and_keep_its_own(tmp_path):
    program = (
        "import os, sys, numpy; from tidepool.checkpoint.capture.held import HeldPages\n"
        "inherited = HeldPages(sys.argv[1])\n"
        "if os.fork(): sys.exit(os.wait()[1] != 0)\n"
        "own = HeldPages(sys.argv[1]); del inherited; own.read([0], numpy.empty((1, 4096), 'u1'))"
    )
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)


def test_any_other_bus_error_still_ends_the_process():
    program = (
        "import mmap, os, resource; from tidepool.checkpoint.capture import native\n"
        "resource.setrlimit(resource.RLIMIT_CORE, (0, 0)); native.calls().catch_bus_errors()\n"
        "file = os.open('/tmp', os.O_TMPFILE | os.O_RDWR); os.ftruncate(file, 1)\n"
        "memory = mmap.mmap(file, 0); os.ftruncate(file, 0); memory[0]"
    )
    assert subprocess.run([sys.executable, "-c", program]).returncode == -signal.SIGBUS


def test_a_host_whose_addresses_are_limited_still_saves(tmp_path):
    program = (
        "import os, pathlib, resource, sys; from tests.checkpoint.copy_helpers import *\n"
        "from tidepool.checkpoint.capture import held\n"
        "held._LIMITED_PAGES, sysconf, top = 256, os.sysconf, pathlib.Path(sys.argv[1])\n"
        "os.sysconf = lambda name: 2**28 if name == 'SC_PHYS_PAGES' else sysconf(name)\n"
        "resource.setrlimit(resource.RLIMIT_AS, (2**36, 2**36))\n"
        "(work := top / 'work').mkdir(); (work / 'state').write_bytes(noise(4 * MIB))\n"
        "saved = save(store := new_store(top / 'store'), work, 1)\n"
        "assert describe(restored(store, saved, top)) == describe(work)"
    )
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True, cwd=Path(__file__).parents[2])
