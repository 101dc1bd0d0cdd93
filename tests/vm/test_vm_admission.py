"""How the broker binds a VM to a flavour and an image, and what a job file may say of them."""

import os
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tidepool import process_tree
from tidepool.client.job_file import JobFile
from tidepool.drivers.choice import Runtimes
from tidepool.drivers.sandbox.guards.host_disk import HostDisk
from tidepool.drivers.vm import qemu, self_test
from tidepool.drivers.vm.runtime import VmRuntime
from tidepool.image.build import build_image
from tidepool.model.errors import Code
from tidepool.model.flavours import Flavour, Vms, choose_flavour
from tidepool.model.job import Cause
from tidepool.model.spec import Bundle, JobSpec
from tidepool.model.views import RerunRequest, SubmitRequest

OLD, NEW = (Flavour(f"pc-q35-{version}", "tcg", "Nehalem") for version in ("7.2", "10.0"))
KVM = Flavour("pc-q35-7.2", "kvm", "EPYC")
IMAGE, OTHER_IMAGE = Bundle("a" * 64, 100), Bundle("b" * 64, 200)


def offering(*flavours):
    return replace(OFFER, runtimes=("process", "vm"), flavours=flavours)


def upload(pool, user, bundle):
    number = pool.core.storage.open_inputs(user, bundle)
    pool.core.storage.finish_inputs(user, bundle.digest, number)
    return number


@pytest.fixture
def pool():
    """With a default image that bob uploaded."""
    pool = Pool()
    pool.report("north", "north-a1", "north-b1", "north-c1", offer=offering(OLD))
    pool.report("south", "south-a1", offer=offering(NEW))
    upload(pool, "bob", IMAGE)
    pool.core.storage.set_default_image("bob", IMAGE)
    pool.flush()
    return pool


@pytest.mark.parametrize(
    ("hosts", "chosen"), [({OLD: 10, KVM: 5}, KVM), ({OLD: 10, KVM: 4}, OLD), ({OLD: 2, NEW: 3}, NEW)]
)
def test_kvm_is_chosen_only_if_enough_hosts_could_resume_the_job(hosts, chosen):
    assert choose_flavour(Counter(hosts)) == chosen


def test_kvm_is_chosen_only_if_it_would_outlast_a_lab(pool):
    pool.report("north", "north-a1", "north-a2", offer=offering(KVM, OLD))
    assert pool.core.reports.spec("ada", pool.submit(runtime="vm")).flavour == OLD
    pool.report("north", "north-b1", offer=offering(KVM, OLD))
    assert pool.core.reports.spec("ada", pool.submit(runtime="vm")).flavour == KVM


def test_a_vm_is_bound_at_admission_and_then_suits_only_hosts_of_its_flavour(pool):
    spec = pool.core.reports.spec("ada", pool.submit(runtime="vm", flavour=KVM))
    assert (spec.flavour, spec.software) == (OLD, IMAGE)
    suited = [offer.suits(spec) for offer in (offering(KVM, OLD), offering(NEW), OFFER)]
    assert suited == [True, False, False]
    assert pool.open("south", 5) == []
    assert len(pool.open("north", 5)) == 1


def test_a_repeated_submission_is_the_same_job_whatever_has_changed_since(pool):
    request = SubmitRequest(JobSpec(("work",), runtime="vm"), "key")
    first = pool.core.admission.submit("ada", request)
    pool.report("north", "north-a1", "north-b1", "north-c1", offer=offering(NEW))
    upload(pool, "bob", OTHER_IMAGE)
    pool.core.storage.set_default_image("bob", OTHER_IMAGE)
    assert pool.core.admission.submit("ada", request).id == first.id
    different = replace(request, spec=replace(request.spec, software=OTHER_IMAGE))
    refused(Code.CONFLICT, pool.core.admission.submit, "ada", different)


def test_a_default_image_is_kept_while_it_is_the_default_or_any_job_has_it(pool):
    pool.restart()
    pool.wait(7200)
    storage, job = pool.core.storage, pool.submit(runtime="vm")
    number = storage.inputs_number("bob", IMAGE.digest)
    upload(pool, "bob", OTHER_IMAGE)
    storage.set_default_image("bob", OTHER_IMAGE)
    pool.wait(7200)
    assert not storage.inputs_dropped("bob", IMAGE.digest, number)
    assert storage.used("ada") == 0
    pool.core.control.cancel("ada", job)
    pool.core.control.remove("ada", job)
    assert storage.inputs_dropped("bob", IMAGE.digest, number)
    assert storage.used("bob") == OTHER_IMAGE.size


def test_a_rerun_keeps_its_image_after_the_default_has_changed(pool):
    job = pool.running(runtime="vm")
    pool.end(job, Cause.EXITED, 1)
    upload(pool, "bob", OTHER_IMAGE)
    pool.core.storage.set_default_image("bob", OTHER_IMAGE)
    again = pool.core.admission.rerun("ada", job, RerunRequest()).id
    assert pool.core.reports.spec("ada", again).software == IMAGE


def test_only_the_default_image_may_be_another_users_and_hosts_read_only_what_the_job_names(pool):
    upload(pool, "bob", OTHER_IMAGE)
    refused(Code.INVALID, pool.submit, runtime="vm", software=OTHER_IMAGE)
    refused(Code.INVALID, pool.submit, software=OTHER_IMAGE)
    job = pool.running(runtime="vm")
    assert pool.core.storage.inputs_for("north-a1", job, IMAGE.digest) == ("bob", IMAGE)
    refused(Code.NOT_FOUND, pool.core.storage.inputs_for, "north-a1", job, OTHER_IMAGE.digest)


def test_a_vm_is_refused_with_the_reason_if_it_could_not_run():
    pool = Pool()
    assert "no host has the runtime vm" in refused(Code.INVALID, pool.submit, runtime="vm")
    pool.report("north", "north-a1", offer=offering(OLD))
    assert "tidepool image build" in refused(Code.INVALID, pool.submit, runtime="vm")
    assert "a VM's memory" in refused(Code.INVALID, pool.submit, runtime="vm", memory=64 << 20)


def test_a_job_file_cannot_mix_up_images_and_software(tmp_path):
    for job, cause in (
        (JobFile(image=str(tmp_path)), "Only a VM"),
        (JobFile(runtime="vm", image=str(tmp_path)), "is not a guest image"),
    ):
        assert cause in refused(Code.INVALID, job.software_folder)


def test_a_build_that_cannot_work_changes_nothing(tmp_path, monkeypatch):
    refused(Code.CONFLICT, build_image, tmp_path)
    refused(Code.INVALID, build_image, tmp_path / "image", ["python3,--mode=root"])
    monkeypatch.setenv("PATH", "")
    assert "apt install mmdebstrap" in refused(Code.UNFIT_MACHINE, build_image, tmp_path / "image")
    assert list(tmp_path.iterdir()) == []


async def test_a_host_offers_vms_only_if_it_has_qemu_and_is_allowed(tmp_path, monkeypatch):
    offer = await Runtimes(Vms.EMULATED, HostDisk(tmp_path)).added_to(OFFER, tmp_path)
    assert "vm" in offer.runtimes
    assert [flavour.uses_kvm for flavour in offer.flavours] == [False]
    assert await Runtimes(Vms.OFF, HostDisk(tmp_path)).added_to(OFFER, tmp_path) == OFFER
    monkeypatch.setattr(qemu, "PROGRAM", "no-such-qemu")
    assert await Runtimes(Vms.EMULATED, HostDisk(tmp_path)).added_to(OFFER, tmp_path) == OFFER


@pytest.fixture
def fake_kvm(monkeypatch):
    """A harmless device, and an emulated machine, with any extra options, in place of the accelerated one."""
    extra, real = [], qemu.bare_command
    monkeypatch.delenv("TIDEPOOL_NO_KVM")
    monkeypatch.setattr(qemu, "KVM_DEVICE", Path("/dev/full"))
    monkeypatch.setattr(qemu, "kvm_cpu", lambda: "Haswell-noTSX")
    monkeypatch.setattr(qemu, "bare_command", lambda kind: [*real(replace(kind, accelerator="tcg")), *extra])
    return extra


async def accelerators(vms, folder):
    return [
        flavour.accelerator
        for flavour in (await Runtimes(vms, HostDisk(folder)).added_to(OFFER, folder)).flavours
    ]


async def test_a_host_offers_kvm_beside_emulation_unless_told_not_to(fake_kvm, tmp_path, monkeypatch):
    assert await accelerators(Vms.KVM, tmp_path) == ["kvm", "tcg"]
    assert await accelerators(Vms.EMULATED, tmp_path) == ["tcg"]
    monkeypatch.setenv("TIDEPOOL_NO_KVM", "1")
    assert await accelerators(Vms.KVM, tmp_path) == ["tcg"]


@pytest.mark.parametrize("fault", ["missing", "refuses", "never runs"])
async def test_a_host_whose_kvm_does_not_work_emulates(fake_kvm, tmp_path, monkeypatch, fault):
    monkeypatch.setattr(self_test, "PATIENCE_SECONDS", 3)
    if fault == "missing":
        monkeypatch.setattr(qemu, "KVM_DEVICE", tmp_path / "kvm")
    else:
        fake_kvm.extend(
            ["-boot", "menu=on,splash-time=60000"] if fault == "never runs" else ["-no-such-option"]
        )
    assert await accelerators(Vms.KVM, tmp_path) == ["tcg"]


async def test_the_self_test_needs_no_avx(tmp_path):
    (emulated,) = await VmRuntime().flavours(tmp_path)
    assert await self_test.problem_with(emulated, tmp_path) == ""


async def test_the_test_guest_does_not_give_way_to_work_that_could_starve_it(tmp_path, monkeypatch):
    nices, save = set(), self_test._save

    async def noting(guest, *folders):
        for pid in process_tree.tree(os.getpid()):
            if process_tree.read_fields(f"/proc/{pid}/status").get("Name", "").startswith("qemu"):
                nices.add(os.getpriority(os.PRIO_PROCESS, pid))
        return await save(guest, *folders)

    monkeypatch.setattr(self_test, "_save", noting)
    await self_test.problem_with(*await VmRuntime().flavours(tmp_path), tmp_path)
    assert os.nice(0) in nices


@pytest.mark.parametrize("lost", ["memory", "devices"])
async def test_kvm_is_not_offered_if_a_restored_guest_is_not_exact(fake_kvm, tmp_path, monkeypatch, lost):
    save = self_test._save

    async def lossy_save(guest, directory, copy):
        saved = await save(guest, directory, copy)
        if lost == "devices":
            (copy / "devices").unlink()  # so it boots again
        else:
            with (copy / "memory").open("r+b") as memory:
                memory.seek(0x280000)
                memory.write(bytes(4096))
        return saved

    monkeypatch.setattr(self_test, "_save", lossy_save)
    runtime = VmRuntime(kvm=True)
    assert [flavour.accelerator for flavour in await runtime.flavours(tmp_path)] == ["tcg"]
    assert runtime.kvm_problem == "the test guest did not resume from its checkpoint: its answer was wrong"
    assert list(tmp_path.iterdir()) == []
