"""Runs the modules of CPython's suite that are named, and prints each test's verdict."""

import subprocess
import sys
import unittest
from collections.abc import Iterator
from pathlib import Path


def tests_in(suite: unittest.TestSuite | unittest.TestCase) -> Iterator[unittest.TestCase]:
    if isinstance(suite, unittest.TestSuite):
        for each in suite:
            yield from tests_in(each)
    elif "UDPLITE" not in suite.id():  # those hang on kernels that have dropped it
        yield suite


def run(module: str) -> None:
    try:
        tests = list(tests_in(unittest.defaultTestLoader.loadTestsFromName(f"test.test_{module}")))
    except unittest.SkipTest:
        Path("/tmp/verdicts").write_text(f"{module} skipped\n")
        return
    verdicts = {test.id(): "ok" for test in tests}
    result = unittest.TextTestRunner(verbosity=2).run(unittest.TestSuite(tests))
    verdicts |= {test.id(): "skipped" for test, _ in result.skipped}
    verdicts |= {
        getattr(test, "test_case", test).id(): "failed" for test, _ in result.errors + result.failures
    }
    Path("/tmp/verdicts").write_text("".join(f"{name} {verdicts[name]}\n" for name in sorted(verdicts)))


if __name__ == "__main__":
    for module in sys.argv[1:]:
        with open(f"{module}.log", "w") as log:
            command = [sys.executable, "-c", f"import cpython; cpython.run({module!r})"]
            subprocess.check_call(command, stdout=log, stderr=log, timeout=3600)
        print(Path("/tmp/verdicts").read_text(), end="", flush=True)
