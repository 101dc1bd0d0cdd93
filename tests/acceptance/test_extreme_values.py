"""Whatever a submission is accepted with, no node ends and other jobs run."""

import random
from contextlib import suppress

from msgspec.structs import replace

from tidepool.client import Client, JobSpec, JobState, TidepoolError
from tidepool.model import limits
from tidepool.model.spec import Bundle, Excerpt

TINY, LEAST = (5e-324, 1e-200, 1e-9), limits.MIN_SIZE_BYTES
EXTREMES = {
    "command": [("x" * 100_000,), ("true", *[""] * 50_000), ("/",), ("\U0010ffff\n%s{}",), ("-", "--")],
    "name": ["\U0010ffff" * limits.MAX_NAME_CHARACTERS, "%s {0} \u202e"],
    "results": [("**",), ("[",), (".",), ("x" * 50_000,), ("a/" * 3_000,), tuple(map(str, range(1_000)))],
    "env": [
        {"A": "x" * 130_000},
        {"PATH": "", "HOME": "", "\n": "\n", "-": ""},
        dict.fromkeys(map(str, range(9_000)), ""),
    ],
    "array": [1, 2],
    "memory": [LEAST, limits.MAX_SIZE_BYTES, 1 << 70],
    "disk": [LEAST, limits.MAX_SIZE_BYTES],
    "cores": [1, limits.MAX_CORES],
    "max_memory": [LEAST, limits.MAX_SIZE_BYTES, 1 << 70],
    "max_disk": [0, limits.MAX_SIZE_BYTES],
    "priority": [-limits.MAX_PRIORITY, limits.MAX_PRIORITY, 1 << 70],
    "max_running": [0, 1, limits.MAX_ARRAY],
    "notify": [("end", "held") * 1_000, ("",)],
    "notify_optional": [True],
    "labels": [("x" * 63,)],
    "architecture": ["x" * 63],
    "campuses": [("campus1",), ("campus1",) * 1_000, ("x" * 63,), ("",)],
    "time_limit": [*TINY, limits.MAX_SECONDS],
    "retries": [limits.MAX_RETRIES],
    "checkpoint_every": [*TINY, limits.MAX_SECONDS],
    "checkpoint_signal": ["SIGRTMAX", "SIGRTMIN", "SIGSEGV", "SIGCONT", "SIGTSTP", "SIGCHLD"],
    "runtime": ["vm"],
    "restart_files": [("*",), tuple(f"{number}.*" for number in range(limits.MAX_RESTART_GLOBS))],
    "checkpoint": ["exit", "files", "snapshot", ""],
    "leftovers": ["kill", ""],
    "success_codes": [(255,), tuple(range(85)), (-1,), (1 << 70,)],
    "after": [("1",), ("0",), ("9" * 100,), ("1.0", "1", "1")],
    "workdir": ["/", "/tmp/a b/\\", "/work/x", "/usr/x", "/" + "a/" * 500 + "a", "/dev/shm/x"],
    "unsent": [True],
    "folders": [("/",), ("/a", "/a/b"), ("/tmp/a b/\\", "/data", "/dev/shm/x")],
    "unlisted": [("/",), ("/a",) * 99],
    "only_inputs": [(b"",), (b"../x",)],
    "job_data": [("1",), ("../1",)],
    "excerpts": [(Excerpt("x"),), (Excerpt("../x", job="1"),), (Excerpt("/", "x" * 300, "1"),)],
}
SET_BY_THE_POOL = {"flavour", "resume", "gathered", "excerpted"}


def test_no_accepted_value_ends_a_node(pool, tmp_path):
    chance, usual = random.Random(1), JobSpec(("sleep", "0.2"), memory=64 << 20, disk=64 << 20)
    (tmp_path / "empty").mkdir()
    with Client(pool.client_file) as client:
        empty = client.upload_folder(tmp_path / "empty")
        data = client.upload_data(tmp_path / "empty")
        extremes = EXTREMES | {
            "inputs": [empty, Bundle("0" * 64, 0)],
            "software": [empty],
            "each": [empty, data],
            "container": [empty, data, "none"],
            "data": [{"x" * 255: data}, {"a": empty}, {f"-{n} ": data for n in range(limits.MAX_DATA)}],
        }
        assert extremes.keys() | SET_BY_THE_POOL == set(JobSpec.__struct_fields__)
        choices = [{field: value} for field, values in extremes.items() for value in values]
        choices += [{k: v for each in chance.sample(choices, 3) for k, v in each.items()} for _ in range(20)]
        outcomes = client.submit_many(replace(usual, **each) for each in choices)
        jobs = [job for job in outcomes if isinstance(job, str)]
        assert len(jobs) > len(choices) / 2
        for job in jobs:  # each gets a turn on a host, and then makes way
            for view in client.watch(job, timeout=120):
                if view.is_over or view.state is JobState.HELD or view.retries_used or view.epoch > 2:
                    break
            with suppress(TidepoolError):
                client.release(job, memory=1 << 70, time_limit=1e308)
            client.cancel(job)
            client.history(job) if view.counts is None else list(client.histories(job))
        assert client.wait(client.submit(usual), timeout=120).state is JobState.SUCCEEDED
    assert {node.state for node in pool.ps()} == {"running"}
    assert (pool.path / "nodes/broker1/node.log").read_text().count("Leading in term") == 1
