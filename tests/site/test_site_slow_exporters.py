"""An ended job's snapshot is exported by whichever host can."""

from drills.chaos.layout import Desktop, grid
from tests.chaos.scripted import Pool
from tidepool.site.services.speeds import Speeds


def test_a_snapshot_goes_to_a_doubted_host_if_no_other_can_export_it(monkeypatch):
    stores = [Desktop(f"store{n}", "north", f"store{n}-lab", slots=0) for n in range(2)]
    pool = Pool((*grid("north", 1, 2), *stores))
    job = pool.saved_job(checkpoint="snapshot")
    monkeypatch.setattr(Speeds, "has_doubts", True)
    monkeypatch.setattr(Speeds, "flaps", lambda _, host: host.lab.name == "north-a")
    runner = pool.runner(job)
    pool.call(lambda core: core.control.hold("ada", job))
    runner.scrap()
    for each in stores:
        pool.machines[each.name].lend(False)
    pool.call(lambda core: core.control.cancel("ada", job))
    pool.until(lambda: pool.reached["a checkpoint was exported"])
    pool.until(lambda: not any(each.disk.written for each in pool.machines.values()))
