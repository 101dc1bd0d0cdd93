"""The witness, the reader of disks and the checks, against the real product."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from drills.history.checks import PROMISES
from drills.history.disks import survey
from drills.history.evidence import Evidence
from drills.history.saved import claims
from drills.history.testimony import Attempt, Survey

TIMED = ("Progress", "At risk")
SCENARIO = """
duration = "8s"
drain = "3m"
caps = false
fault = [{ at = "3s", action = "kill", target = "runner", lasts = "1s" }]

[[campus]]
name = "north"
lab = [
    { name = "a", hosts = 1 },
    { name = "b", hosts = 1 },
    { name = "c", hosts = 1 },
    { name = "annex", hosts = 1, labels = ["witness"], memory = "64MB" },
]

[[job]]
name = "standard"
count = 1
length = ["7s"]
state = ["256KB"]
working_set = "128KB"
checkpoint_every = "2s"
"""
# The hook also keeps a holder's disk as it was, since the copies go once their job is over.
HOOK = """
import shutil, subprocess
from pathlib import Path
from drills.history import disks, witness
from drills.record import Status

def hook(event):
    witness.hook(event)
    here = Path(__file__).parent
    if isinstance(event, Status) and event.view["holders"] and not (here / "kept").exists():
        holder = here / "run" / "nodes" / event.view["holders"][0]["host"]
        subprocess.run(["cp", "-a", holder, here / "kept"])
        copies = disks.survey("kept", here / "kept").copies
        if not copies or any(copy.problem for copy in copies):  # it changed while it was copied
            shutil.rmtree(here / "kept")
"""


@pytest.fixture(scope="module", params=["exit", "snapshot"])
def folder(tmp_path_factory, request):
    folder = tmp_path_factory.mktemp("witnessed")
    (folder / "small.toml").write_text(f'checkpoint = "{request.param}"{SCENARIO}')
    (folder / "keeper.py").write_text(HOOK)
    start = f"import sys; sys.path.append({str(folder)!r}); from drills.run import main; main()"
    options = [folder / "small.toml", "--seed=1", "--out", folder / "run", "--hook=keeper:hook"]
    subprocess.run([sys.executable, "-c", start, *options], cwd=Path(__file__).parents[2], check=True)
    return folder


def flip_a_bit_in_every_page(file):
    content = bytearray(file.read_bytes())
    for offset in range(40, len(content), 4096):
        content[offset] ^= 1
    file.write_bytes(content)


DAMAGE = [
    ("pages", flip_a_bit_in_every_page, "fails its hash"),
    ("pages", lambda file: file.write_bytes(b""), "fails its hash"),
    ("pages", Path.unlink, "No such file"),
    ("*.version", flip_a_bit_in_every_page, "fails its checksum"),
    ("*.version", lambda file: file.rename(file.with_name(f"9{file.name}")), "its name promises"),
]


def test_a_real_run_keeps_the_promises_and_damage_to_its_copies_is_seen(folder, tmp_path):
    run = Evidence.read(folder / "run")
    checks = [check for promise, checks in PROMISES.items() if promise not in TIMED for check in checks]
    assert [finding for check in checks for finding in check(run)] == []
    assert run.outputs and list(claims(run))
    assert any(copy.chain for each in run.every(Survey) for copy in each.copies)
    assert any(attempt.code == "overloaded" for attempt in run.every(Attempt))

    for number, (pattern, damage, problem) in enumerate(DAMAGE):
        host = tmp_path / str(number)
        shutil.copytree(folder / "kept/data/copies", host / "data/copies")
        for file in list(host.glob(f"data/copies/jobs/*/{pattern}")):
            damage(file)
        copies = survey("host", host).copies
        assert copies and all(problem in copy.problem for copy in copies)
