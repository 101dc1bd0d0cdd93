"""One stage of a composed job: prints a chain of hashes, and saves in the way that is named.

stepper.py NAME WAY CREW STEPS. Outside the pool it saves only by an exit that nobody asked for.
Run again once finished, it does nothing.
"""

import hashlib
import multiprocessing
import os
import signal
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from tidepool import guest

STEP_SECONDS = 0.05
NAME, WAY, CREW, STEPS = sys.argv[1:]
SAVES = WAY == "exit" or ("TIDEPOOL_SAFE_POINT" in os.environ and WAY not in ("never", "buffered"))
asked: list[int] = []


def replace(path: Path, text: str) -> None:
    (new := path.with_name(f"new-{path.stem}")).write_text(text)
    new.rename(path)


def offer() -> None:
    if WAY == "path":
        Path(os.environ["TIDEPOOL_SAFE_POINT"]).read_bytes()
    elif WAY == "descriptor":
        os.write(int(os.environ["TIDEPOOL_FD"]), b"x")
        os.read(int(os.environ["TIDEPOOL_FD"]), 1)
    else:
        guest.safe_point()


def save(path: Path, state: str, step: int) -> None:
    if WAY == "background":
        guest.save_in_background(lambda folder: (folder / path.name).write_text(state))
    elif WAY in ("files", "linked-files"):
        if step % 10 == 0:
            write_restart_file(state, step)
    elif WAY in ("exit", "exit-when-due", "signal", "sigterm"):
        if {"exit": step % 25 == 0, "exit-when-due": guest.due()}.get(WAY, bool(asked)):
            replace(path, state)
            sys.exit(0 if WAY == "sigterm" else 85)
    elif WAY != "when-due" or guest.due():
        replace(path, state)
        offer()


def write_restart_file(state: str, step: int) -> None:
    """All stages share it, as each glob must match in every set."""
    if WAY == "files":
        return replace(Path("last.cpt"), f"{NAME} {state}")
    earlier = os.readlink("last.cpt") if os.path.islink("last.cpt") else ""
    Path(target := f"{NAME}-{step}.set").write_text(f"{NAME} {state}")
    os.symlink(target, "new-link")
    os.rename("new-link", "last.cpt")
    return os.unlink(earlier) if earlier and earlier != target else None


def load(path: Path) -> list[str]:
    if path.exists():
        return path.read_text().split()
    shared = Path("last.cpt").read_text().split() if os.path.exists("last.cpt") else [""]
    return shared[1:] if shared[0] == NAME else ["0", path.stem]


def work(name: str) -> None:
    begun, chain = load(path := Path(f"{name}.state"))
    for step in range(int(begun) + 1, int(STEPS) + 1):
        time.sleep(STEP_SECONDS / 2)
        chain = hashlib.sha256(chain.encode()).hexdigest()[:16]
        if WAY == "buffered":
            sys.stdout.write(f"{name} {step} {chain[:8]}\n")  # all its lines fit one atomic write
        else:
            os.write(1, f"{name} {step} {chain}\n".encode())
        time.sleep(STEP_SECONDS / 2)  # a save here would print that line twice
        with open(f"{name}.trace", "a") as trace:
            print(chain, file=trace)
        if SAVES and step < int(STEPS):
            save(path, f"{step} {chain}", step)
    replace(path, f"{STEPS} {chain}")


def main() -> None:
    if WAY in ("signal", "sigterm"):
        signal.signal(signal.SIGUSR1 if WAY == "signal" else signal.SIGTERM, lambda *_: asked.append(1))
    names = [f"{NAME}{number}" for number in range(3)]
    if CREW == "alone":
        work(NAME)
    elif CREW == "pool":
        with multiprocessing.Pool(len(names)) as pool:
            pool.map(work, names, 1)
    elif CREW == "spawned":
        with ProcessPoolExecutor(len(names), multiprocessing.get_context("spawn")) as spawned:
            list(spawned.map(work, names))
    elif CREW == "executor":
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(work, names))
    else:
        kind = threading.Thread if CREW == "threads" else multiprocessing.Process
        workers = [kind(target=work, args=(name,)) for name in names]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
    Path(f"{NAME}.done").touch()


if __name__ == "__main__":
    main()
