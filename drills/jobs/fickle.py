"""fickle.py STEPS: an unchanged job whose end is drawn at random, so that no two instances end alike."""

import os
import sys
import time

from standard import RESULT, link, text_of  # type: ignore[import-not-found]


def main() -> None:
    head, job, steps = "", os.environ["TIDEPOOL_JOB"], int(sys.argv[1])
    for step in range(1, steps + 1):
        time.sleep(0.25)
        code = max(0, os.urandom(1)[0] // 2 - 64)
        head = link(head, text := text_of("step", {"job": job, "step": step, "code": code}))
        os.write(1, f"{text} {head}\n".encode())
    RESULT.write_text(f"{text} {head}\n")
    sys.exit(code)


if __name__ == "__main__":
    main()
