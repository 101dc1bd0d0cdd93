"""A drain names the saved jobs that no other host could resume."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool
from tidepool.model import site_messages as site
from tidepool.model.flavours import Flavour
from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.platforms import Cpu, Platform
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.spec import SNAPSHOTS

FLAVOUR = Flavour("pc-q35-7.2", "kvm", "EPYC")
WITH_VMS = replace(OFFER, flavours=(FLAVOUR,))


@pytest.mark.parametrize("other", [HostState.READY, HostState.AWAY])
def test_a_saved_vm_is_named_unless_another_host_for_it_is_in_touch(other):
    pool = Pool()
    job = pool.running()
    assert not pool.save(job)
    family, _ = pool.core._jobs.find(job)
    spec = replace(family.submission.spec, flavour=FLAVOUR)
    pool.core._jobs.amend(family, replace(family.submission, spec=spec))
    pool.report("north", "north-a1", offer=WITH_VMS)
    pool.say("north", site.Directory((HostInfo("north-b2", "north", "north-b", other, offer=WITH_VMS),)))
    named = [each.jobs for each in pool.core.drainer.set("north-a", True).stranded]
    assert named == ([] if other.in_touch else [(job,)])


def test_a_snapshot_is_named_if_the_other_hosts_lack_its_limits():
    pool, platform = Pool(), Platform("debian-12", Cpu(b"", ""))
    job = pool.running()
    assert not pool.save(job)
    family, record = pool.core._jobs.find(job)
    saved = replace(record.saved, platform=platform, limits=ProcessLimits(2000))
    pool.core._jobs.put(family, record, replace(record, saved=saved))
    for host, files in (("north-a1", 4096), ("north-b2", 1024)):
        offer = replace(OFFER, features=(SNAPSHOTS,), platform=platform, limits=ProcessLimits(files))
        pool.report("north", host, offer=offer)
    assert [each.labs for each in pool.core.drainer.platforms()] == [("north-a",)]
    [named] = pool.core.drainer.set("north-a", True).stranded
    assert named.jobs == (job,) and "2,000 open files" in str(named)
