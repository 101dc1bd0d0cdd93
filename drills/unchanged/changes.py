"""Measures how fast programs change their memory, and how well the changed pages compress.

python -m drills.unchanged.changes FOLDER [SCRIPT...]

FOLDER keeps software, as for the drill. Each program runs outside the pool, and is stopped a few times to
have its anonymous pages read. Times are its CPU seconds, so other work on the machine does not matter.
"""

import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import click
import numpy as np
import zstandard

from drills.unchanged import answers, software
from drills.unchanged.case import Case, read_case

PAGE = 4096
ZEROS = bytes(PAGE)
FIRST_SECONDS = 3
GAPS = (1, 3, 10)
PAGES_A_READ = 1 << 18
LARGEST_MAPPING = 1 << 37  # a larger one only reserves addresses
MOST_COMPRESSED_PAGES = 8192
PRESENT_AND_ANONYMOUS = 0b100  # the top bits of an entry in /proc/PID/pagemap

Pages = dict[tuple[int, int], bytes]  # by process and page number


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.argument("scripts", nargs=-1, type=click.Path(exists=True, dir_okay=False, path_type=Path))
def main(folder: Path, scripts: tuple[Path, ...]) -> None:
    gaps = "; ".join(map(str, GAPS))
    print(f"| Program | Memory, MB | Changed in {gaps} s, % | Compressed, % | After XOR, % |")
    for case in map(read_case, scripts or sorted(Path(__file__).with_name("programs").glob("*.sh"))):
        samples = _samples(case, software.prepare(case, folder / "software"))
        first, shares, cells = next(samples, {}), [], "| Ended too soon | |"
        for pages in samples:
            changed = {key: page for key, page in pages.items() if first.get(key) != page}
            shares.append(f"{100 * len(changed) / max(1, len(pages)):.0f}")
            sizes = f"{_compressed(changed, {}):.0f} | {_compressed(changed, first):.0f}"
            cells = f"{len(pages) * PAGE / 1e6:.0f} | {'; '.join(shares)} | {sizes}"
        print(f"| {case.name} | {cells} |", flush=True)


def _samples(case: Case, folder: Path | None) -> Iterator[Pages]:
    with tempfile.TemporaryDirectory() as scratch:
        command, env = answers.bare_command(case, folder, Path(scratch) / "work")
        nowhere = subprocess.DEVNULL
        with subprocess.Popen(command, env=env, stdin=nowhere, stdout=nowhere, stderr=nowhere) as child:
            try:
                for gap in (0, *GAPS):
                    while child.poll() is None and _cpu_seconds(child.pid) < FIRST_SECONDS + gap:
                        time.sleep(0.3)
                    if child.poll() is None:
                        yield _read(_descendants(child.pid))
            finally:
                child.kill()


def _descendants(pid: int) -> list[int]:
    try:
        lists = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    except OSError:
        return []
    return [each for child in map(int, " ".join(lists).split()) for each in (child, *_descendants(child))]


def _cpu_seconds(root: int) -> float:
    ticks = 0
    for pid in _descendants(root):
        with suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def _read(pids: list[int]) -> Pages:
    pages: Pages = {}
    _signal(pids, signal.SIGSTOP)
    for pid in pids:
        with suppress(OSError):
            pages.update(_pages(pid))
    _signal(pids, signal.SIGCONT)
    return pages


def _signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _pages(pid: int) -> Iterator[tuple[tuple[int, int], bytes]]:
    """Pages of zeros cost a save nothing, and are left out."""
    with open(f"/proc/{pid}/pagemap", "rb", 0) as pagemap, open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode = line.split()[:2]
            begin, end = (int(each, 16) // PAGE for each in span.split("-"))
            if "w" not in mode or (end - begin) * PAGE > LARGEST_MAPPING:
                continue
            for start in range(begin, end, PAGES_A_READ):
                pagemap.seek(8 * start)
                entries = np.frombuffer(pagemap.read(8 * min(PAGES_A_READ, end - start)), np.uint64)
                for number in (start + np.flatnonzero(entries >> 61 == PRESENT_AND_ANONYMOUS)).tolist():
                    memory.seek(number * PAGE)
                    if (page := memory.read(PAGE)) != ZEROS:
                        yield (pid, number), page


def _compressed(changed: Pages, base: Pages) -> float:
    """The percentage that zstd leaves of an even sample, after XOR with the base."""
    keys = list(changed)[:: 1 + len(changed) // MOST_COMPRESSED_PAGES]
    new, old = (
        np.frombuffer(b"".join(pages.get(key, ZEROS) for key in keys), np.uint8) for pages in (changed, base)
    )
    return 100 * len(zstandard.compress((new ^ old).tobytes(), 1)) / max(PAGE, len(new))


if __name__ == "__main__":
    main()
