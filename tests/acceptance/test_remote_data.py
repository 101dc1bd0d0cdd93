"""Addresses and datasets in real jobs, and the copies of data that a host keeps."""

import random
import threading
from hashlib import md5

from tests.live_folders import found_in
from tests.origins import serving
from tidepool.client import Client, JobSpec
from tidepool.model.job import Stream

MB = 1 << 20
LARGE = random.Random(1).randbytes(20 * MB)


def test_a_fetch_outlasts_its_broker_and_jobs_outlast_their_origin(up, tmp_path):
    world, begun = up("--brokers", "3"), threading.Event()

    def stalling(handler):
        origin.files["/large"] = LARGE
        handler.begin(200, len(LARGE))
        handler.wfile.write(LARGE[:MB])
        begun.set()

    (tmp_path / "rows.csv").write_text("sample\na\nb\n")
    with serving() as origin:
        origin.files = {"/large": stalling, "/a.txt": b"A\n", "/b.txt": b"B\n", "/x%20y": b"X\n"}
        world.run("origins", "allow", origin.url)
        put = world.begin("data", "put", "ref", f"{origin.url}/large")
        assert begun.wait(60)
        [spool] = world.path.glob("nodes/*/data/fetching/*")
        world.local("kill", spool.parents[2].name)
        assert put.wait(120) == 0
        (tmp_path / "job.toml").write_text(
            f'inputs = ["rows.csv", "{origin.url}/x%20y?key=1", "{origin.url}/{{sample}}.txt"]\n'
            f'data = ["pool:ref", "{origin.url}/b.txt"]\neach = "rows.csv"\n'
            """command = ["sh", "-c", "cat {sample}.txt 'x y' /data/b.txt; md5sum </data/ref"]\n"""
        )
        job = world.submit(tmp_path / "job.toml")
    world.run("data", "remove", "ref")
    world.run("wait", job)
    for task, name in enumerate("AB"):
        assert world.run("logs", f"{job}.{task}").stdout == f"{name}\nX\nB\n{md5(LARGE).hexdigest()}  -\n"


def test_each_job_has_its_own_locks_on_large_data_that_a_host_keeps_only_unpacked(up, tmp_path):
    world = up(labs=["slots = 4"])
    (tmp_path / "large").write_bytes(LARGE)
    for user in ("ada", "bob"):
        world.client.admin.set_user(user, group="lab")
    world.run("data", "put", "ref", tmp_path / "large", "--group=lab", "--user=ada")
    script = "md5sum </data/ref; exec 9</data/ref; flock -n 9; echo $?; sleep 600"
    seen = []
    for user in ("ada", "ada", "bob"):
        with Client(world.pool.client_file, as_user=user) as client:
            spec = JobSpec(("sh", "-c", script), memory=100 * MB, disk=50 * MB)
            job = client.submit(spec, data=["pool:ref"])
            seen.append(world.until(lambda job=job: (it := client.tail(job).data.split())[2:] and it))
        cache = world.node("lab1-host1") / "data/work/inputs"
        world.until(lambda cache=cache: all(each.stat().st_size < MB for each in found_in(cache, "*/*")))
        for upload in found_in(
            world.path, "nodes/*/data/vault/users/*/inputs/*/*"
        ):  # so the host must remake it
            if upload.stat().st_size > MB:
                upload.unlink()
    assert {each[0].decode() for each in seen} == {md5(LARGE).hexdigest()}
    assert [each[2] for each in seen] == [b"0"] * 3


def test_software_outlasts_the_removal_of_its_job_on_a_host(up, tmp_path):
    world = up(labs=1)
    (software := tmp_path / "env").mkdir()
    (software / "tool").write_text("tool")
    (tmp_path / "input").write_text("input")
    job = world.submit("--software", software, "-i", tmp_path / "input", "--", "true")
    world.run("wait", job)
    world.run("remove", job)
    cache = world.node("lab1-host1") / "data/work/inputs"
    world.until(lambda: len(list(cache.iterdir())) < 2)
    assert list(cache.glob("*/files/tool"))


def test_damage_to_large_data_reaches_neither_its_job_nor_one_whose_copy_is_made_from_it(up, tmp_path):
    world = up(labs=["slots = 2"])
    (tmp_path / "large").write_bytes(LARGE)
    script = "echo ready >&2; until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done; md5sum </data/large"
    flags = ("--checkpoint=exit", "--memory=100MB", "--disk=50MB", "--data", tmp_path / "large")
    jobs = [world.submit(*flags, "--", "sh", "-c", script)]
    world.until(lambda: world.client.tail(jobs[0], Stream.STDERR).data)
    cache = world.node("lab1-host1") / "data/work/inputs"
    world.until(lambda: all(each.stat().st_size < MB for each in found_in(cache, "*/*")))
    [copy] = found_in(cache, "*/files*/data")
    with copy.open("r+b") as writer:
        writer.write(b"rot")
    jobs.append(world.submit(*flags, "--", "sh", "-c", script))
    world.until(lambda: world.client.tail(jobs[1], Stream.STDERR).data)
    for job in jobs:
        world.status(job, lambda view: view.is_over or world.tell_to_finish(view.id, "lab1-host1"))
        assert world.run("logs", job).stdout == f"{md5(LARGE).hexdigest()}  -\n"


def test_a_copy_of_a_dataset_stays_bound_to_its_campuses(up, tmp_path):
    world = up(labs=1)
    (tmp_path / "table").write_text("table")
    world.run("data", "put", "old", tmp_path / "table", "--campus=campus1")
    assert world.client.data.put("new", "pool:old").campuses == ("campus1",)
