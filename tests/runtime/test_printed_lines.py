"""Python writes each line as it is printed, as on a terminal."""

import pytest

PROGRAM = "-c 'import os; print(1, 2); os._exit(0)'"
# With its own library, a Python never reads Debian's sitecustomize.
OTHER = (
    "mkdir /tmp/lib; cp -rs $(python3 -c 'import os; print(os.path.dirname(os.__file__))') /tmp/lib; "
    "rm /tmp/lib/*/sitecustomize.py; PYTHONHOME=/tmp python3"
)


@pytest.mark.parametrize(
    ("python", "shown"),
    [("python3", "1 2\n"), ("python3 -I", "1 2\n"), (OTHER, "1 2\n"), ("PYTHONUNBUFFERED= python3", "")],
    ids=["host's", "isolated", "another", "declined"],
)
async def test_a_line_needs_no_flush(start, python, shown):
    job = await start(f"{python} {PROGRAM}")
    assert ((await job.finish()).exit_code, job.stdout, job.launch.stderr.read_text()) == (0, shown, "")
