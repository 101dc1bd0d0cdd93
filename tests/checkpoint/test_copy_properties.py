"""Arbitrary changes to a directory, through capture, codec, transfer, relay, drafts, drops and restarts."""

import os
import random
import shutil

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    PAGE,
    attempt,
    describe,
    new_store,
    push,
    restored,
    sealed_into,
    tracker_of,
    write_at,
)
from tidepool.checkpoint.capture import outlook, scan
from tidepool.checkpoint.disk import compaction, heap
from tidepool.checkpoint.disk.pages import punch_hole
from tidepool.checkpoint.errors import NoBase
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.wire import codec

SEEDS = int(os.environ.get("TIDEPOOL_TEST_SEEDS", 25))
AS_IF_LARGE = [
    (spill, "LARGE_BYTES", 512),
    (spill, "SPAN_BYTES", 1000),
    (spill, "SPAN_ROWS", 23),
    (scan, "_NAMES_AT_ONCE", 3),
    (outlook, "SMALL_BYTES", 0),
    (codec, "_MAX_DICTIONARY_BYTES", 1500),
]


def some_size(rng):
    edge = rng.choice([0, PAGE, 8 * PAGE, 16 * PAGE, 32 * PAGE, 500 * PAGE])
    return max(edge + rng.choice([-1, 0, 1, rng.randrange(PAGE), rng.randrange(40 * PAGE)]), 0)


def some_content(rng):
    size = some_size(rng)
    unit = rng.choice(
        [b"\0", b"\xff", rng.randbytes(PAGE), rng.randbytes(7) + bytes(9000), rng.randbytes(size + 1)]
    )
    return (unit * (size // len(unit) + 1))[:size]


def change(rng, top):
    paths = sorted(top.rglob("*"))
    folders = [top] + [path for path in paths if path.is_dir() and not path.is_symlink()]
    files = [path for path in paths if path.is_file() and not path.is_symlink()]
    fresh = rng.choice(folders) / os.fsdecode(
        rng.choice([b"a", b"a.b", b"\xff", b"-", b" "]) + b"%d" % rng.randrange(9)
    )
    if os.path.lexists(fresh):
        shutil.rmtree(fresh) if fresh in folders else fresh.unlink()
        return
    if not files:
        fresh.write_bytes(some_content(rng))
        return
    file = rng.choice(files)
    content = file.read_bytes()
    at = rng.randrange(len(content) + 1)

    def scatter():
        for _ in range(rng.randrange(40)):
            write_at(file, rng.randrange(len(content) + 1), rng.randbytes(rng.choice([1, 8, PAGE])))

    def punch():
        with file.open("r+b") as opened:
            punch_hole(opened.fileno(), at, some_size(rng) + 1)

    def replace():
        fresh.write_bytes(
            content[:at] + rng.randbytes(rng.randrange(200)) + content[at + rng.randrange(200) :]
        )
        if rng.random() < 0.5:
            fresh.rename(file)

    rng.choice(
        [
            *[scatter] * 4,
            *[replace] * 2,
            punch,
            lambda: fresh.write_bytes(some_content(rng)),
            lambda: fresh.write_bytes(content),
            lambda: write_at(file, at, some_content(rng)),
            lambda: write_at(file, len(content) + some_size(rng), some_content(rng)),
            lambda: os.truncate(file, some_size(rng)),
            lambda: file.rename(fresh),
            lambda: os.link(file, fresh),
            lambda: file.chmod(0o600 | rng.randrange(0o2000)),
            lambda: os.utime(file, ns=(0, rng.randrange(2**60))),
            lambda: fresh.symlink_to(rng.choice(["nowhere", "/no/where", file.name + ".gone"])),
            lambda: os.mkfifo(fresh),
            fresh.mkdir,
            file.unlink,
        ]
    )()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_every_listed_version_restores_exactly(work, tmp_path, seed, monkeypatch):
    rng = random.Random(seed)
    if seed % 3:  # so that it compacts at nearly every drop
        monkeypatch.setattr(heap, "ZONE_GROUPS", 2)
        for name, value in {"START_AT": 1.05, "STOP_AT": 1, "SLACK_BYTES": 0}.items():
            monkeypatch.setattr(compaction, name, value)
    if seed % 2:  # as for a very large state
        for module, name, value in AS_IF_LARGE:
            monkeypatch.setattr(module, name, value)
    stores = [new_store(tmp_path / name) for name in "012"]
    expected, base = {}, None
    for number in range(1, 11):
        for _ in range(rng.randrange(7)):
            change(rng, work)
        capture = tracker_of(stores[0], work).capture(base)
        if base and rng.random() < 0.1:  # a later checkpoint was saved meanwhile
            stores[0].drop(JOB, base)
        try:
            checkpoint = sealed_into(stores[0], capture, number)
        except NoBase:  # a controller then asks for a whole one
            checkpoint = sealed_into(stores[0], tracker_of(stores[0], work).capture(None), number)
        expected[checkpoint] = describe(work)
        for target in (1, 2):
            if rng.random() < 0.3:
                attempt(stores[0], stores[target], checkpoint, budget=rng.randrange(1_500_000))
            if rng.random() < 0.8:
                sources = [s for s in stores[:target] if checkpoint in s.versions(JOB) + s.in_memory(JOB)]
                stores[target].set_memory_limit(2**40)
                push(sources[-1], stores[target], checkpoint, in_memory=rng.random() < 0.4)
        for index, store in enumerate(stores):
            for draft in store.in_memory(JOB):
                assert describe(restored(store, draft, tmp_path)) == expected[draft]
                rng.choice([store.persist, store.drop, store.verify])(JOB, draft)
            if rng.random() < 0.2:  # it gives back its dead space
                store.set_limit(0)
                store.trim()
                store.set_limit(2**40)
            for version in store.versions(JOB):
                if rng.random() < (0.05 if version == checkpoint else 0.6):
                    store.drop(JOB, version)
            if rng.random() < 0.1:
                kept, store = store.versions(JOB), new_store(tmp_path / str(index))
                assert (
                    tuple(version for version in store.unverified(JOB) if store.verify(JOB, version)) == kept
                )
                stores[index] = store
            for version in rng.sample(store.versions(JOB), len(store.versions(JOB))):
                assert store.verify(JOB, version)
                out = restored(store, version, tmp_path)
                assert describe(out) == expected[version]
                shutil.rmtree(out)
        base = rng.choice([checkpoint] * 4 + [*stores[0].versions(JOB)])

    for store in stores:
        store.arrivals.discard_all()
        for version in store.versions(JOB) + store.in_memory(JOB):
            store.drop(JOB, version)
        assert store.used() + store.memory_used() <= PAGE  # no claim has leaked
