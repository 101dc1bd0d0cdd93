"""The monitor's end is the guest's, however soon after a save it comes."""

import dataclasses
import json
import tarfile

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, SafePoint
from tidepool.drivers.vm.sandbox import VmSandbox, monitors_launch
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import Flavour, JobSpec

MONITOR = f"""
import os, time
from tidepool import guest
while not guest.due():
    time.sleep(0.01)
os.write(offers := int(os.environ["TIDEPOOL_FD"]), b"x"), os.read(offers, 1)
open("ending", "w").write({json.dumps(["exited", 0, ""])!r})
"""


async def test_a_guest_that_ends_just_after_its_first_save_is_believed(tmp_path):
    spec = JobSpec(("true",), runtime="vm", flavour=Flavour("pc", "tcg", "max"))
    paths = [tmp_path / name for name in ("state", "scratch", "stdout", "stderr")]
    paths[0].mkdir()
    launch = monitors_launch(Launch("1", 0, 1, 0, spec, spec.needs, *paths), command=["qemu"])
    scripted = dataclasses.replace(
        launch, control_files={"monitor.py": MONITOR.encode(), "monitor.json": b""}
    )
    sandbox = VmSandbox(await ProcessRuntime().start(scripted), paths[0])
    try:
        sandbox.set_due(True)
        assert isinstance(await sandbox.next_event(), SafePoint)
        await sandbox.freeze()
        sandbox.set_due(False)
        await sandbox.resume()
        assert await sandbox.next_event() == Outcome(Cause.EXITED, 0)
    finally:
        await sandbox.kill()


async def test_results_may_have_a_hard_link_into_a_folder_that_cannot_be_searched(tmp_path):
    spec = JobSpec(("true",), runtime="vm", flavour=Flavour("pc", "tcg", "max"))
    paths = [tmp_path / name for name in ("state", "scratch", "stdout", "stderr")]
    paths[0].mkdir()
    with tarfile.open(paths[0] / "parcel", "w") as parcel:
        kinds = {"./shut": tarfile.DIRTYPE, "./shut/in": tarfile.DIRTYPE, "./shut/in/file": tarfile.REGTYPE}
        for name, kind in (kinds | {"./link": tarfile.LNKTYPE}).items():
            member = tarfile.TarInfo(name)
            member.type, member.mode, member.linkname = kind, 0o600, "./shut/in/file"
            parcel.addfile(member)
    launch = monitors_launch(Launch("1", 0, 1, 0, spec, spec.needs, *paths), command=["qemu"])
    script = b"import real; real.take_results()"
    files = {"real.py": launch.control_files["monitor.py"], "monitor.py": script, "monitor.json": b""}
    sandbox = await ProcessRuntime().start(dataclasses.replace(launch, control_files=files))
    try:
        assert await sandbox.next_event() == Outcome(Cause.EXITED, 0), paths[3].read_text()
    finally:
        await sandbox.kill()
    assert (paths[0] / "results/link").stat().st_nlink == 2
    assert (paths[0] / "results/shut").stat().st_mode & 0o777 == 0o600
