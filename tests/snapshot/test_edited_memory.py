"""The machine that a job sees follows an edit of its `memory`."""

import pytest
from msgspec.structs import replace

MIB = 1 << 20
PROGRAM = """
kept = [open(path, "rb", 0) for path in ("/proc/meminfo", "/sys/fs/cgroup/memory.max")]
for _ in "123":
    move()
    print(int(open("/proc/meminfo").read().split()[1]) >> 10, int(open(kept[1].name).read()) >> 20)
    assert all(os.pread(each.fileno(), 9, 0) for each in kept)
"""


def edit(job, size):
    job.launch.limits = replace(job.launch.limits, memory=size * MIB)
    for follow in job.launch.use.on_resize:
        follow(job.launch.limits)


@pytest.mark.parametrize("is_restored", [False, True])
async def test_up_and_down(start, is_restored):
    job = await start(python=PROGRAM, memory=300 * MIB)
    for size in (1800, 200, 400):
        assert await job.at_move()
        await job.rehearse()
        if is_restored:
            await job.restore(await job.save())
        edit(job, size)
        job.go_on()
    result = await job.finish()
    assert result.stdout == "1800 1800\n200 200\n400 400\n", result


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="10213: a later step inherits the variables")
async def test_so_do_the_variables_that_size_javas_heap(start):
    job = await start(python="move(); os.system('echo $JAVA_TOOL_OPTIONS')", memory=300 * MIB)
    assert await job.at_move()
    edit(job, 1800)
    job.go_on()
    assert f"MaxRAM={300 * MIB}" not in (await job.finish()).stdout
