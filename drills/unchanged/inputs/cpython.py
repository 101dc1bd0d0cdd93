"""Runs the modules of CPython's suite that are named, and prints each test's verdict."""

import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

if __name__ == "__main__":
    for module in sys.argv[1:]:
        report = Path(f"/tmp/{module}.xml")
        command = [sys.executable, "-m", "test", "-v", "--timeout=900", f"--junit-xml={report}"]
        with open(f"{module}.log", "w") as log:
            print(module, "exit", subprocess.call([*command, f"test_{module}"], stdout=log, stderr=log))
        for test in ElementTree.parse(report).iter("testcase") if report.exists() else ():
            verdicts = [each.tag for each in test if each.tag in ("skipped", "failure", "error")]
            print(test.get("name"), *verdicts or ["ok"], flush=True)
