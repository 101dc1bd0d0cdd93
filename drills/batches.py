"""Runs a batch as a researcher would, while hosts and the leader are killed.

python -m drills.batches sweep|workflow|map|snakemake

It fails unless every answer is right and no job is left out.
"""

import hashlib
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import click
from msgspec.structs import replace

from drills.snakemake_venv import make_venv
from tidepool.client import Client, Executor
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.fleet import HostInfo

Given = tuple[random.Random, Path | None]

TIDEPOOL = Path(sys.executable).with_name("tidepool")
PATIENCE = "40m"
BAD_ROWS = 3
SMALL = ("--memory", "128MB", "--disk", "64MB")
FIT = """ls >seen; grep -q ^spoilt "$1.dat" && exit 3
read -r unique </proc/sys/kernel/random/uuid; echo "$1 $2 $(sha256sum <"$1.dat") $unique" >out"""
# Each stage notes the hash of what it read and wrote. No two runs of one write the same.
MAKE = "mkdir parts; for n in $(seq $1); do head -c $2 /dev/urandom >parts/$n; sha256sum <parts/$n; done"
WORK = "sha256sum <$1; sleep 10; { head -c 16 /dev/urandom; cat $1; } >out; sha256sum <out"
GATHER = "for n in $(seq 0 $(($2 - 1))); do sha256sum </data/$1/$1.$n/out; sleep 2; done"
SNAKEFILE = """
(SAMPLES,) = glob_wildcards("in/{sample}")
rule gather:
    input: expand("hashed/{sample}", sample=sorted(SAMPLES))
    output: "answer"
    shell: "cat {input} >{output}"
rule double:
    input: "in/{sample}"
    output: temp("doubled/{sample}")
    shell: "cat {input} >>{output}; sleep 1; cat {input} >>{output}"
rule hash:
    input: "doubled/{sample}"
    output: "hashed/{sample}"
    run:
        import hashlib
        digest = hashlib.sha256(Path(input[0]).read_bytes()).hexdigest()
        shell("echo {wildcards.sample} {digest} >>{output}")
"""


class Researcher:
    def __init__(self, pool: LocalPool, folder: Path) -> None:
        self.pool, self.folder = pool, folder

    def run(self, *words: object, code: int = 0) -> str:
        done = subprocess.run(
            [TIDEPOOL, *map(str, words)],
            env=os.environ | {"TIDEPOOL_CONFIG": str(self.pool.client_file)},
            cwd=self.folder,
            capture_output=True,
            text=True,
        )
        require(done.returncode == code, f"`{words[0]}` exited with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout.strip()

    def wait(self, job: str, code: int = 0) -> None:
        self.run("wait", job, "--timeout", PATIENCE, code=code)


def require(holds: bool, problem: str) -> None:
    if not holds:
        raise click.ClickException(problem)


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.1f} s, at a load of {os.getloadavg()[0]:.0f}", flush=True)


@contextmanager
def researcher(keep: Path | None, hosts_a_lab: int = 2) -> Iterator[Researcher]:
    with tempfile.TemporaryDirectory(prefix="tidepool-") as scratch:
        folder = keep or Path(scratch)
        pool = bring_up(folder / "pool", replace(new_plan(regular_fleet(1, 3, hosts_a_lab)), brokers=3))
        try:
            yield Researcher(pool, folder)
            for node in pool.nodes:
                log = (pool.folder(node) / "node.log").read_text()
                require("Unexpected error" not in log, f"{node.name} logged an unexpected error.")
        finally:
            pool.kill(*(node.name for node in pool.nodes))


@contextmanager
def killing(pool: LocalPool, chance: random.Random, gap: float) -> Iterator[None]:
    """Every third victim is the leader, and the others are hosts that run a job."""
    is_over, kills = threading.Event(), Counter[str]()

    def kill() -> None:
        with Client(pool.client_file) as client:
            while not is_over.wait(chance.uniform(0.5, 1.5) * gap):
                if kills.total() % 3 == 1:
                    kind, names = "leaders", [node.name for node in pool.ps() if node.leader is True]
                else:
                    kind, names = "hosts", [host.name for host in client.hosts() if _is_busy(host)]
                if names:
                    pool.kill(victim := chance.choice(names))
                    pool.start(victim)
                    kills[kind] += 1

    with ThreadPoolExecutor() as threads:
        killer = threads.submit(kill)
        try:
            yield
        finally:
            is_over.set()
            killer.result()
    print(f"Killed {kills['hosts']} busy hosts and {kills['leaders']} leaders.")
    require(len(kills) == 2, "It was over before both a host and a leader had been killed.")


def _is_busy(host: HostInfo) -> bool:
    return bool(host.offer and host.room and host.room.slots < host.offer.slots)


@click.group(help=__doc__)
@click.option("--seed", default=random.randrange(10**6))
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder for the pool, which is kept.")
@click.pass_context
def main(context: click.Context, seed: int, keep: Path | None) -> None:
    print(f"Seed {seed}.")
    context.obj = random.Random(seed), keep


@main.command()
@click.option("--rows", default=10_000)
@click.option("--file-bytes", default=10_000)
@click.option("--gap", default=15.0, help="Seconds between kills.")
@click.pass_obj
def sweep(given: Given, rows: int, file_bytes: int, gap: float) -> None:
    """A file for each row. Three rows fail and are mended, and one job gathers all the results."""
    chance, keep = given
    files = {f"s{number:05}": chance.randbytes(file_bytes) for number in range(rows)}
    bad = chance.sample(sorted(files), BAD_ROWS)
    with researcher(keep) as user, killing(user.pool, chance, gap):
        (inputs := user.folder / "in").mkdir()
        for name, content in files.items():
            (inputs / f"{name}.dat").write_bytes(b"spoilt" if name in bad else content)
        (user.folder / "t.csv").write_text("sample,note\n" + "".join(f'{n},"of,{n}"\n' for n in files))
        own = ("-i", "in/{sample}.dat")
        with timed("Submitted"):
            command = ("sh", "-c", FIT, "fit", "{sample}", "{note}")
            array = user.run("submit", "--each", "t.csv", *own, *SMALL, "--", *command)
        gather = user.run("submit", "--data", f"job:{array}", "--", "sh", "-c", f"cat /data/{array}/*/out")
        with timed("Ran"):
            user.wait(array, code=1)
        require("held" in user.run("status", gather), "The gathering job was not held for the failed rows.")
        with timed("Fetched"):
            user.run("fetch", array, "--into", "out/{sample}", code=1)
        require(set(os.listdir(user.folder / "out")) == files.keys() - bad, "The wrong rows were fetched.")
        for name in bad:
            (inputs / f"{name}.dat").write_bytes(files[name])
        user.wait(again := user.run("rerun", array, *own))
        with timed("Gathered"):
            user.wait(gather)
        user.run("fetch", again, "--into", "out/{sample}")
        lines = []
        for name, content in files.items():
            out, seen = ((user.folder / "out" / name / file).read_text() for file in ("out", "seen"))
            require(
                out.startswith(f"{name} of,{name} {hashlib.sha256(content).hexdigest()}"), f"{name}: {out}"
            )
            require(seen.split() == [f"{name}.dat", "seen"], f"{name} was given {seen[:200]!r}")
            lines.append(out.strip())
        require(sorted(user.run("logs", gather).splitlines()) == lines, "It gathered other results.")
    print(f"All {rows:,} answers were right, and were gathered once each.")


@main.command()
@click.option("--megabytes", default=1024, help="Between each two stages.")
@click.option("--parts", default=4, help="Jobs of the middle stage.")
@click.option("--gap", default=20.0, help="Seconds between kills.")
@click.pass_obj
def workflow(given: Given, megabytes: int, parts: int, gap: float) -> None:
    """Prepare, fan out and gather. The commands that submit it have all ended before the first stage has."""
    chance, keep = given
    with researcher(keep) as user:
        (user.folder / "t.csv").write_text("n\n" + "\n".join(map(str, range(1, parts + 1))))
        with timed("Submitted"):
            first = user.run("submit", "--", "sh", "-ec", MAKE, "make", parts, (megabytes << 20) // parts)
            own = ("--each", "t.csv", "-i", f"job:{first}/parts/{{n}}")
            second = user.run("submit", *own, "--", "sh", "-ec", WORK, "work", "{n}")
            last = user.run(
                "submit", "--data", f"job:{second}", "--", "sh", "-ec", GATHER, "g", second, parts
            )
        with killing(user.pool, chance, gap):
            for number, job in enumerate((first, second, last), 1):
                with timed(f"Stage {number}"):
                    user.wait(job)
        made, worked, gathered = (user.run("logs", job).splitlines() for job in (first, second, last))
        require(len(made) == parts and made == worked[::2], "The second stage read other bytes.")
        require(worked[1::2] == gathered, "The last stage read other bytes.")
        print(user.run("users"))
    print("Each stage read exactly what the one before had committed.")


@main.command("map")
@click.option("--calls", default=1000)
@click.option("--rounds", default=10)
@click.option("--gap", default=2.0, help="Seconds between kills.")
@click.option("--within", default=30.0, help="Seconds that any one round may take.")
@click.pass_obj
def map_(given: Given, calls: int, rounds: int, gap: float, within: float) -> None:
    """Small calls of a closure, with a new `Executor` for each round."""
    chance, keep = given
    salt, slowest = chance.randbytes(16), 0.0

    def work(item: bytes) -> str:
        return hashlib.sha256(salt + item).hexdigest()

    with researcher(keep, hosts_a_lab=1) as user:
        with killing(user.pool, chance, gap):
            for _ in range(rounds):
                items, began = [chance.randbytes(100) for _ in range(calls)], time.monotonic()
                with timed("Mapped"), Executor(user.pool.client_file, memory="128MB") as executor:
                    answers = list(executor.map(work, items))
                slowest = max(slowest, time.monotonic() - began)
                require(answers == list(map(work, items)), "An answer was wrong or out of order.")
        _require_no_jobs(user.pool)
    print(f"All {rounds * calls:,} answers were right.")
    require(slowest <= within, f"A round took {slowest:.1f} s.")


@main.command()
@click.option("--samples", default=50, help="Each takes two jobs, and one more gathers them.")
@click.option("--gap", default=15.0, help="Seconds between kills.")
@click.option("--python", default=sys.executable, help="That Snakemake's venv is made with.")
@click.pass_obj
def snakemake(given: Given, samples: int, gap: float, python: str) -> None:
    """A workflow that knows nothing of the pool."""
    chance, keep = given
    files = {f"s{number:05}": chance.randbytes(100_000) for number in range(samples)}
    with researcher(keep, hosts_a_lab=1) as user:
        command = [
            make_venv(user.folder / "venv", python),
            "-m",
            "snakemake",
            "--executor=tidepool",
            "-j100",
        ]
        (project := user.folder / "project").joinpath("in").mkdir(parents=True)
        (project / "Snakefile").write_text(SNAKEFILE)
        for name, content in files.items():
            (project / "in" / name).write_bytes(content)
        with killing(user.pool, chance, gap), timed("Ran"):
            env = os.environ | {"TIDEPOOL_CONFIG": str(user.pool.client_file)}
            done = subprocess.run([*map(str, command)], env=env, cwd=project, capture_output=True, text=True)
            require(done.returncode == 0, f"Snakemake failed: {done.stderr[-4000:]}")
        lines = [f"{name} {hashlib.sha256(2 * content).hexdigest()}" for name, content in files.items()]
        require((project / "answer").read_text().splitlines() == lines, "The answer is wrong.")
        _require_no_jobs(user.pool)
    print(f"The answer of all {2 * samples + 1} jobs was right.")


def _require_no_jobs(pool: LocalPool) -> None:
    with Client(pool.client_file) as client:
        require(not (left := list(client.jobs())), f"Jobs were left behind: {left}")


if __name__ == "__main__":
    main()
