"""Counts aloud, and saves in the way that is named. With a second argument, three workers each do."""

import multiprocessing
import os
import sys
import time
from pathlib import Path

from tidepool import guest

STEPS = 600


def count(name: str) -> None:
    way, state = sys.argv[1], Path(f"{name}.cpt")
    step = int(state.read_text()) if state.exists() else 0

    def write(folder: Path) -> None:
        time.sleep(0.3)
        (folder / state.name).write_text(str(step))

    while step < STEPS:
        step += 1
        time.sleep(0.1)
        os.write(1, f"{name} {step}\n".encode())
        if way == "background":
            guest.save_in_background(write)
        elif way == "offers":
            time.sleep(0.01)
            state.write_text(str(step))
            guest.safe_point()
        elif step % 5 == 0:
            for target in ("other.cpt", state.name):
                Path("new").write_text(str(step))
                os.rename("new", target)
    state.write_text(str(step))


if __name__ == "__main__":
    if len(sys.argv) > 2:
        multiprocessing.Pool(3).map(count, "abc")
    else:
        count(os.environ.get("OMPI_COMM_WORLD_RANK", "a"))
