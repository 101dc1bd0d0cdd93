"""Faults that leave QEMU or a guest's init alive, and so must be looked for. No guest is booted."""

import logging
import subprocess
import sys
from asyncio import Event
from types import SimpleNamespace

import pytest

from tidepool.drivers.interface import Launch
from tidepool.drivers.vm import guest_job, monitor, qemu, runtime
from tidepool.model.flavours import Flavour
from tidepool.model.spec import JobSpec


@pytest.fixture
async def machine(tmp_path, monkeypatch):
    """With firmware alone."""
    monkeypatch.setenv("TIDEPOOL_DUE", str(tmp_path / "due"))  # as the sandbox does
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(monitor, "LOG", tmp_path / "log")
    for name in ("status", "console", "disk"):
        (tmp_path / name).touch()
    flavour = Flavour(await qemu.machine_type(), "tcg", qemu.EMULATED_CPU)
    machine = monitor.Qemu([*qemu.bare_command(flavour), "-S"])
    machine.greet()
    yield machine
    machine.end()


def test_a_guest_that_qemu_has_stopped_is_neither_waited_for_nor_saved(machine):
    with pytest.raises(monitor.Failure, match="stopped the guest"):
        monitor.watch(machine, [], disk_limit=1)
    with pytest.raises(monitor.Failure, match="stopped the guest"):
        monitor.offer_safe_point(machine, [])


def test_a_starved_guest_that_never_recovers_is_ended(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(monitor, "RECOVERY_SECONDS", 0.3)
    (tmp_path / "memory").write_bytes(bytes(1 << 20))
    (tmp_path / "status").write_text('["started"]\n["starved"]\n["disk", 0, false]\n')
    machine.ask("cont")
    assert monitor.watch(machine, [], disk_limit=1) == (
        "killed",  # so that its files, which may be torn, are not its results
        137,
        "the guest ran out of its 1 MB of memory",
    )


def test_a_starved_guest_is_not_saved(machine, tmp_path, monkeypatch):
    offers = []
    monkeypatch.setattr(monitor, "RECOVERY_SECONDS", 0.3)
    monkeypatch.setattr(monitor.guest, "due", lambda: True)
    monkeypatch.setattr(monitor, "offer_safe_point", lambda *_: offers.append("offer"))
    (tmp_path / "memory").write_bytes(bytes(1 << 20))
    (tmp_path / "status").write_text('["started"]\n["starved"]\n')
    machine.ask("cont")
    assert (monitor.watch(machine, [], disk_limit=None)[0], offers) == ("killed", [])


def test_init_notices_a_dead_carrier_while_the_job_runs():
    script = f"""if True:
        import subprocess
        import {guest_job.__name__} as init
        init.ran_out_of_memory = init.is_starved = lambda: False
        job, carrier = subprocess.Popen("cat", stdin=subprocess.PIPE), subprocess.Popen("false")
        init.Processes({{carrier.pid}}).wait(lambda ended: job.pid in ended)
    """
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60)
    assert done.stderr.endswith("LostOutput\n")


def test_lost_output_is_the_hosts_fault_although_the_guest_then_panics(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "console").write_text("Kernel panic - not syncing: Attempted to kill init!\n")
    (tmp_path / "status").write_text('["started"]\n["lost_output"]\n')
    assert monitor.guests_ending(monitor.guests_news()) is None
    assert monitor.why_qemu_ended(0, resuming=False)[0] == "host_fault"


async def test_a_salvage_that_takes_too_long_is_ended_and_logged(tmp_path, monkeypatch, caplog):
    killed = Event()

    async def kill():
        killed.set()

    async def start(self, launch, salvage):
        return SimpleNamespace(next_event=killed.wait, kill=kill)

    monkeypatch.setattr(runtime.VmRuntime, "_start", start)
    monkeypatch.setattr(runtime, "SALVAGE_SECONDS", 0)
    (tmp_path / "parcel").touch()
    spec = JobSpec(("true",), disk=1)
    launch = Launch("1", 0, 1, 0, spec, spec.needs, tmp_path, *(tmp_path / name for name in "abc"))
    with caplog.at_level(logging.WARNING):
        async with runtime.VmRuntime().job_files(launch) as files:
            assert list(files.iterdir()) == []
    assert killed.is_set() and "were not read from its disk" in caplog.text
