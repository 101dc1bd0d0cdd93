"""With every broker gone, a campus restores a killed lab's job from a draft, and commits it later."""

import os
import re

from tests.acceptance.twins import both_ways
from tests.live_folders import found_in


def lines_on(world, host):
    found = found_in(world.node(host), f"data/work/*/{world.work}/record")
    return found[0].read_text().splitlines() if found else []


def drafts(world, job):
    """The latest that any host has kept."""
    kept = (re.findall(rf"Job {job}: keeps draft (\d+)", world.log(host)) for host in world.hosts)
    return max((int(number) for numbers in kept for number in numbers), default=0)


@both_ways
def test_a_campus_without_brokers_restores_a_killed_labs_job_twice(up):
    world = up(labs=5)
    job = world.record()
    before = world.saved(job)
    broker, runner, lost = world.leader(), before.host, []
    world.local("kill", broker)
    for _ in range(2):
        seen = drafts(world, job)
        world.until(lambda seen=seen: drafts(world, job) > seen)
        done, seen = lines_on(world, runner), drafts(world, job)
        world.until(lambda seen=seen: drafts(world, job) > seen + 2)
        world.local("kill", runner)
        lost.append(runner)
        [runner] = world.until(
            lambda: [each for each in world.hosts if each not in lost and "starting epoch" in world.log(each)]
        )
        assert lines_on(world, runner)[: len(done) - 1] == done[:-1]
    world.local("start", broker)
    assert world.restored(job, before).host == runner
    lines = world.finish(job)
    assert [" ".join(each) for each in lines[: len(done) - 1]] == done[:-1]
    assert [(each.host, each.from_draft) for each in world.instances(job)] == [
        (host, host != before.host) for host in (*lost, runner)
    ]


def test_it_restores_a_job_of_a_sweep_that_has_a_little_data(up, tmp_path):
    (tmp_path / "rows.csv").write_text("word\nhello\n")
    (data := tmp_path / "data").mkdir()
    (data / "greeting").write_text("dear")
    world = up(labs=5)
    job = world.record("--each", tmp_path / "rows.csv", "--data", data, "--env=WORD={word}") + ".0"
    before = world.saved(job)
    world.local("kill", broker := world.leader())
    seen = drafts(world, job)
    world.until(lambda: drafts(world, job) > seen)
    world.local("kill", before.host)
    others = [each for each in world.hosts if each != before.host]
    [runner] = world.until(lambda: [each for each in others if "starting epoch" in world.log(each)])
    world.local("start", broker)
    assert world.restored(job, before).host == runner
    world.finish(job)


def test_a_job_with_data_resumes_after_every_host_has_rebooted(up, tmp_path):
    (data := tmp_path / "data").mkdir()
    (data / "noise").write_bytes(os.urandom(2 << 20))
    world = up(labs=4)
    job = world.record("--data", data)
    before = world.saved(job)
    world.local("kill", broker := world.leader())
    seen = drafts(world, job)
    world.until(lambda: drafts(world, job) > seen)
    world.local("reboot", *world.hosts)
    world.until(lambda: sum(world.log(each).count("starting epoch") for each in world.hosts) > 1)
    world.local("start", broker)
    world.restored(job, before)
    world.finish(job)
