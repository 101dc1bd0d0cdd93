"""A killer that was told what to prefer may pass over process 1, so the job goes before it can act."""

import subprocess

import pytest

from tidepool.drivers.interface import OUT_OF_MEMORY, Launch
from tidepool.drivers.sandbox.guards import host_memory
from tidepool.drivers.sandbox.guards.host_memory import Killer
from tidepool.drivers.sandbox.guards.watch import Watch
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

GIB = 1 << 20  # in KiB


@pytest.fixture
def set_free(tmp_path, monkeypatch):
    """In percent of 10 GiB of memory, and as much swap."""
    monkeypatch.setattr(host_memory, "MEMINFO", str(tmp_path / "meminfo"))

    def set_free(memory, swap):
        sizes = {"MemTotal": 100, "MemAvailable": memory, "SwapTotal": 100, "SwapFree": swap}
        (tmp_path / "new").write_text("".join(f"{name}: {n * GIB // 10} kB\n" for name, n in sizes.items()))
        (tmp_path / "new").replace(tmp_path / "meminfo")

    set_free(50, 50)
    return set_free


@pytest.mark.parametrize(
    ("arguments", "killer"),
    [
        ("-r 3600", Killer(10, 10)),
        ("-m 4,2 -s100 --prefer python", Killer(4, 100)),
        (f"-m 20 -M {GIB // 2} --sort-by-rss", Killer(5, 10)),
    ],
)
def test_earlyooms_levels_are_read_from_its_command(set_free, arguments, killer):
    assert host_memory.killer_with(arguments.split()) == killer


def test_the_nearer_the_killer_the_sooner_the_next_look(set_free):
    gaps = []
    for free in [(90, 90), (50, 11), (11, 20), (11, 11)]:
        set_free(*free)
        gaps.append(Killer().seconds_away())
    assert gaps[0] > gaps[1] > gaps[2] > gaps[3] == 0


@pytest.mark.parametrize(("killer", "outcome"), [(Killer(), OUT_OF_MEMORY), (None, Outcome(Cause.EXITED, 0))])
async def test_a_job_goes_before_a_killer_acts_and_stays_if_there_is_none(
    start, set_free, monkeypatch, killer, outcome
):
    monkeypatch.setattr(host_memory, "find_killer", lambda: killer)
    set_free(11, 0)
    assert await (await start("sleep 600" if killer else "sleep 1")).finish() == outcome


async def test_a_killer_is_found_by_its_name_unless_it_is_a_job(start, set_free, monkeypatch, tmp_path):
    monkeypatch.setattr(host_memory, "KILLERS", (b"mock-killer\n",))
    job = await start("printf mock-killer >/proc/$$/comm; printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD")
    await job.reach_safe_point()
    assert host_memory.find_killer() is None
    script = "printf mock-killer >/proc/$$/comm; echo; read _"
    with subprocess.Popen(["sh", "-c", script, "-m", "30"], stdin=-1, stdout=-1) as mock:
        mock.stdout.readline()
        assert host_memory.find_killer() == Killer(30, 10)


def test_a_look_for_fear_of_the_hosts_memory_is_skipped_only_while_none_is_taken(set_free, tmp_path):
    spec = JobSpec(("true",))
    watch = Watch(
        "bwrap", Launch("j", 0, 1, 0, spec, spec.needs, *(tmp_path / name for name in "wsoe")), None
    )
    watch._began, watch._next_search = watch._began - 999, 9999
    set_free(20, 100)
    assert watch.check([1 << 22]) is None and watch.can_skip()
    set_free(19, 100)
    assert not watch.can_skip()
    set_free(20, 100)
    watch._began -= 10
    assert not watch.can_skip()


def test_an_old_job_is_looked_at_seldom_but_before_it_could_fill_the_host(set_free, tmp_path, monkeypatch):
    monkeypatch.setattr(host_memory, "find_killer", lambda: None)
    spec = JobSpec(("true",))
    launch = Launch("j", 0, 1, 0, spec, spec.needs, *(tmp_path / name for name in "wsoe"))
    gaps = []
    for age, free in [(0, 90), (999, 90), (999, 20)]:
        set_free(free, 100)
        watch = Watch("bwrap", launch, None)
        watch._began -= age
        assert watch.check([1 << 22]) is None
        gaps.append(watch.gap)
    assert gaps == [0.25, 4.5, 1.0]


@pytest.mark.parametrize(("files", "verdict"), [(0, None), (700 << 20, OUT_OF_MEMORY)])
def test_a_job_with_files_in_memory_leaves_before_the_kernel_acts(
    set_free, tmp_path, monkeypatch, files, verdict
):
    monkeypatch.setattr(host_memory, "find_killer", lambda: None)
    spec = JobSpec(("true",))
    launch = Launch("1", 0, 1, 0, spec, spec.needs, *[tmp_path] * 4, memory_room=1 << 30)
    launch.use.directory = files
    watch = Watch("bwrap", launch, None)
    set_free(6, 0)
    assert watch._set_gap() is None
    set_free(4, 0)
    assert watch._set_gap() == verdict
