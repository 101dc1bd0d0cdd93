"""For whom the kernel's threads work, against a made-up /proc."""

import os
from collections import Counter

import pytest

from tests.host.test_host_owners import Machine
from tidepool.drivers.sandbox.guards import usage
from tidepool.host.lending import senses


class Kernel:
    def __init__(self, machine):
        self.machine, self.ticks = machine, Counter()
        self.second()

    def second(self, **ticks):
        """Of system time, on four cores. Returns the load that is taken for the owner's."""
        total, write = self.ticks, self.machine.write
        total.update(ticks, idle=400 - sum(ticks.values()))
        write("proc/stat", f"cpu  0 0 {total.total() - total['idle']} {total['idle']} 0 0 0 0" + "\ncpu0" * 4)
        write(f"proc/{os.getpid()}/stat", f"1 (agent) R {'0 ' * 11}{total['ours']} 0 0")
        write("proc/2/task/2/children", "0 ")
        write("proc/0/stat", f"0 (kworker/u8:1) R 2 0 0 0 -1 69238880 0 0 0 0 0 {total['threads']} 0 0")
        return self.machine.senses.other_cores()


def test_what_they_do_for_the_owner_is_the_owners_load(tmp_path):
    kernel = Kernel(Machine(tmp_path))
    assert [kernel.second(threads=280, owners=40) for _ in range(3)][-1] == 3.2


@pytest.mark.parametrize(("our_share", "is_ours"), [(1, True), (0.5, False)])
def test_what_they_do_for_a_job_is_not(tmp_path, monkeypatch, our_share, is_ours):
    kernel = Kernel(Machine(tmp_path))
    monkeypatch.setattr(senses, "written_by_all", lambda _: kernel.ticks["threads"] << 20)
    monkeypatch.setattr(usage, "written", lambda _: (kernel.ticks["threads"] << 20) * our_share)
    assert ([kernel.second(threads=280, ours=40) for _ in range(3)][-1] < 0.75) == is_ours
