"""A job finds a machine of the size that it asked for, and another one at each start."""

import os

from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
MIB = 1 << 20


async def test_each_start_has_its_own_process_id_and_host_name(start):
    """Process ids are drawn at random, so two in eight may be alike."""
    script = "echo $$ $(hostname) | tee -a starts; getent hosts $(hostname) >&2 || exit 1"
    jobs = [await start(f"{script}; [ $(wc -l <starts) = 4 ] || exit 85") for _ in range(2)]
    assert [await job.finish() for job in jobs] == [SUCCESS] * 2
    pids, names = zip(*(line.split() for job in jobs for line in job.stdout.splitlines()), strict=True)
    assert len(set(names)) == 8 and len(set(pids)) >= 7


async def test_every_way_of_counting_gives_the_jobs_own_size(start):
    cores = 1 if os.cpu_count() == 3 else 3
    counts = [
        "echo $TIDEPOOL_CORES",
        "nproc",
        "getconf _NPROCESSORS_ONLN",
        "grep -c ^processor /proc/cpuinfo",
        "grep -c '^cpu[0-9]' /proc/stat",
        "python3 -c 'import multiprocessing as m; print(m.Pool()._processes)'",
        "echo $GOMAXPROCS",
    ]
    sizes = [
        "echo $TIDEPOOL_MEMORY",
        "set -- $(grep MemTotal /proc/meminfo); echo $(($2 * 1024))",
        "cat /sys/fs/cgroup/memory.max",
    ]
    job = await start("; ".join(counts + sizes), cores=cores, memory=512 * MIB)
    assert await job.finish() == SUCCESS
    assert list(map(int, job.stdout.split())) == [cores] * len(counts) + [512 * MIB] * len(sizes)


async def test_a_job_is_not_pinned_to_cores(start):
    job = await start(["python3", "-c", "import os; print(sorted(os.sched_getaffinity(0)))"])
    assert (await job.finish(), job.stdout) == (SUCCESS, f"{sorted(os.sched_getaffinity(0))}\n")


async def test_sort_keeps_within_the_jobs_memory(start):
    script = "seq 8000000 > /tmp/lines; LC_ALL=C sort -r /tmp/lines | { sleep 1; wc -l; }"
    job = await start(script, memory=128 * MIB)
    assert (await job.finish(), job.stdout) == (SUCCESS, "8000000\n")


async def test_a_jobs_own_settings_win(start):
    job = await start(
        "echo $GOMAXPROCS $JAVA_TOOL_OPTIONS", env={"GOMAXPROCS": "7", "JAVA_TOOL_OPTIONS": "-Xmx1g"}
    )
    assert await job.finish() == SUCCESS
    assert job.stdout.startswith("7 -XX:ActiveProcessorCount=1 ") and job.stdout.endswith(" -Xmx1g\n")


async def test_its_list_of_network_cards_has_only_the_loopback(start):
    job = await start("ls /sys/class/net")
    assert (await job.finish(), job.stdout) == (SUCCESS, "lo\n")


async def test_the_loopback_is_described_as_anywhere(start):
    job = await start("cd /sys/class/net/lo; echo $(cat address mtu operstate statistics/rx_bytes)")
    assert (await job.finish(), job.stdout) == (SUCCESS, "00:00:00:00:00:00 65536 unknown 0\n")
