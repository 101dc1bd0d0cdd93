"""Times a Snakemake workflow of 11 brief steps on 20 MB, at home and on a pool of three hosts.

python -m drills.bench.brief_steps [--runs 3]

The first run sends the software. Each run has new data, and its answer must be home's.
"""

import os
import resource
import shutil
import subprocess
import time
from pathlib import Path

import click

from drills.batches import require, researcher
from drills.bench.empty_jobs import cpu_seconds
from drills.snakemake_venv import make_venv

SNAKEFILE = """
SAMPLES = sorted(glob_wildcards("reads/{name}").name)
rule report:
    input: "merged"
    output: "report"
    run: Path(output[0]).write_text(Path(input[0]).read_text().upper())
rule merge:
    input: expand("counts/{name}", name=SAMPLES)
    output: "merged"
    shell: "cat {input} >{output}"
rule count:
    input: "mapped/{name}"
    output: "counts/{name}"
    shell: "sha256sum {input} >{output}"
rule map:
    input: "index", "reads/{name}"
    output: "mapped/{name}"
    shell: "cat {input} | gzip -1n >{output}"
rule index:
    input: "reference"
    output: "index"
    shell: "gzip -1n <{input} >{output}"
"""
INPUTS = ("reference", *(f"reads/{name}" for name in "abcd"))


def run(words: list[object], project: Path, env: dict[str, str]) -> tuple[float, float]:
    """Its seconds, by the clock and of CPU."""
    began, before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    done = subprocess.run([*map(str, words)], cwd=project, env=env, capture_output=True, text=True)
    require(done.returncode == 0, f"Snakemake failed: {done.stderr[-4000:]}")
    return time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before


@click.command(help=__doc__)
@click.option("--runs", default=3, show_default=True)
def main(runs: int) -> None:
    with researcher(None, hosts_a_lab=1) as user:
        snakemake = [python := make_venv(venv := user.folder / "venv"), "-m", "snakemake"]
        subprocess.run([python, "-m", "compileall", "-qq", "-j3", venv], check=False)  # as pip does
        env = os.environ | {"TIDEPOOL_CONFIG": str(user.pool.client_file)}
        for number in range(runs):
            (home := user.folder / f"home{number}").joinpath("reads").mkdir(parents=True)
            (home / "Snakefile").write_text(SNAKEFILE)
            for name in INPUTS:
                (home / name).write_bytes(os.urandom(4_000_000))
            shutil.copytree(home, pooled := user.folder / f"pooled{number}")
            at_home, _ = run([*snakemake, "-c3"], home, env)
            before = sum(cpu_seconds(user.pool).values())
            seconds, own = run([*snakemake, "--executor=tidepool", "-j100"], pooled, env)
            pools = sum(cpu_seconds(user.pool).values()) - before
            require((pooled / "report").read_text() == (home / "report").read_text(), "The answer is wrong.")
            print(
                f"{seconds:.1f} s, against {at_home:.1f} at home. "
                f"CPU: {own:.1f} s for Snakemake and {pools:.1f} for the pool.",
                flush=True,
            )


if __name__ == "__main__":
    main()
