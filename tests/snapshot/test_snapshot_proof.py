"""A host offers snapshots only while it can save and restore one."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from tidepool.drivers.snapshot import offering, plan, proof
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.local import doctor
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import Offer
from tidepool.model.spec import Resources


async def test_the_offer_follows_the_proof_through_an_update_and_its_repair(tmp_path, monkeypatch):
    (folder := tmp_path / "work").mkdir()
    monkeypatch.setattr(offering, "LOOK_SECONDS", 0.01)
    monkeypatch.setattr(offering, "SIGNS_OF_UPDATES", [tmp_path / "packages"])
    host, changes = offering.Offering(Offer(1, Resources(1, 1, 1), "x86_64"), folder), asyncio.Queue()
    assert (first := await host.prove()).snapshot_platform
    proving = asyncio.create_task(host.keep_proving(changes.put_nowait))
    with monkeypatch.context() as update:
        update.setattr(plan, "_CAPABILITIES", ())  # as under Ubuntu's profile for bubblewrap
        (tmp_path / "packages").touch()
        broken = await changes.get()
        (finding,) = [each async for each in doctor.examine_machine() if each.subject == "Snapshots"]
    assert not broken.features
    assert not finding.is_well
    assert "capabilities" in finding.text
    assert await changes.get() == first
    proving.cancel()
    assert os.listdir(folder) == []


async def test_one_disturbed_proof_does_not_withdraw_snapshots(tmp_path, monkeypatch):
    async def disturbed(*_):
        monkeypatch.undo()
        return "it was stopped from outside"

    monkeypatch.setattr(proof, "_problem", disturbed)
    assert (
        await offering.Offering(Offer(1, Resources(1, 1, 1), "x86_64"), tmp_path).prove()
    ).snapshot_platform


FAULTS = {
    "folders": "os.rename('many/' + listed[0][0], 'many/other')",
    "clocks": "time.clock_gettime = lambda clock: readings[clock] - 1",
    "locks": "os.close(os.open('lockf', 0))",
    "pipes": "os.read(reader, 1)",
}


@pytest.mark.parametrize("subject", FAULTS)
async def test_the_proof_names_what_a_restore_has_changed(tmp_path, monkeypatch, subject):
    *words, program = proof._SPEC.command
    program = program.replace("    steps = ", f"    {FAULTS[subject]}; steps = ")
    monkeypatch.setattr(proof, "_SPEC", replace(proof._SPEC, command=(*words, program)))
    with pytest.raises(TidepoolError, match=f"changed a test job's {subject}\n"):
        await SnapshotRuntime().probe(tmp_path)
    if proof.memory_folders.size():
        assert subject in await proof._problem_in_memory(SnapshotRuntime(), tmp_path / "second")
