"""Runs jobs in an image of Debian 13, in each format, while hosts and the leader are killed.

python -m drills.containers

It fails unless every answer is right, and a job of each format has resumed from a snapshot.
"""

import hashlib
import os
import random
import subprocess
from pathlib import Path

import click

from drills.batches import SMALL, Researcher, killing, require, researcher, timed
from drills.containers import images
from tidepool.client import Client

MOST_ROUNDS = 5
# The chain is only in the shell's memory, and each link of it starts two of the image's programs.
CHAIN = """cut -d. -f1 /etc/debian_version; getconf GNU_LIBC_VERSION; echo "$FROM_IMAGE"; link=$1
for n in $(seq $2); do link=$(echo "$link" | sha256sum); echo "$link"; sleep 0.25; done
getconf GNU_LIBC_VERSION >out; echo "$link" >>out"""
LIBC = "glibc 2.41"


@click.command(help=__doc__)
@click.option("--seed", default=random.randrange(10**6))
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder for the pool, which is kept.")
@click.option("--root", type=click.Path(exists=True, path_type=Path), help="A tar file that mmdebstrap made.")
@click.option("--links", default=400, help="Of each job's chain, at about four a second.")
@click.option("--gap", default=12.0, help="Seconds between kills.")
def main(seed: int, keep: Path | None, root: Path | None, links: int, gap: float) -> None:
    print(f"Seed {seed}. The hosts have {os.confstr('CS_GNU_LIBC_VERSION')}.")
    with researcher(keep, hosts_a_lab=1) as user, images.registry(user.folder / "registry") as registry:
        os.environ["XDG_CACHE_HOME"] = str(user.folder / "cache")
        if root is None:
            root = user.folder / "root.tar"
            subprocess.run(["mmdebstrap", "--quiet", "--variant=essential", "trixie", root], check=True)
        left = _formats(root, user.folder, registry)
        with killing(user.pool, random.Random(seed), gap):
            for _ in range(MOST_ROUNDS):
                jobs = {kind: _submit(user, kind, image, links) for kind, image in left.items()}
                left = {
                    kind: left[kind] for kind, job in jobs.items() if not _resumes(user, kind, job, links)
                }
        require(not left, f"No job resumed in these: {', '.join(left)}.")
    print("Every answer was right.")


def _formats(root: Path, folder: Path, registry: str) -> dict[str, Path | str]:
    layout = images.oci_layout(folder / "layout", [root.read_bytes()], ["FROM_IMAGE=yes"])
    (scripts := images.folder_of(root, folder / "root") / ".singularity.d" / "env").mkdir(parents=True)
    (scripts / "90-environment.sh").write_text("export FROM_IMAGE=yes\n")
    return {
        "sif": images.sif(folder / "root", folder / "debian.sif"),
        "oci": images.archive(layout, "oci"),
        "docker": images.archive(layout, "docker"),
        "folder": folder / "root",
        "registry": images.push(layout, f"{registry}/debian:13"),
    }


def _submit(user: Researcher, kind: str, image: Path | str, links: int) -> str:
    words = ("submit", "--container", image, *SMALL, "--checkpoint-every", "5s", "--key", random.random())
    for turn in ("Submitted", "Repeated"):
        with timed(f"{turn} {kind}"):
            job = user.run(*words, "--", "bash", "-ec", CHAIN, "chain", kind, links)
    return job


def _resumes(user: Researcher, kind: str, job: str, links: int) -> int:
    """How often it did, once its answer has proved right."""
    chain = [kind]
    for _ in range(links):
        chain.append(hashlib.sha256(f"{chain[-1]}\n".encode()).hexdigest() + "  -")
    user.wait(job)
    require(user.run("logs", job).splitlines() == ["13", LIBC, "yes", *chain[1:]], f"{job} printed wrongly.")
    with Client(user.pool.client_file) as client:
        require(client.read(job, "out").decode() == f"{LIBC}\n{chain[-1]}\n", f"{job} has a wrong result.")
        instances = client.history(job).instances
    resumes = sum(bool(each.resumed_from) for each in instances)
    print(f"{kind}: right after {len(instances)} instances, {resumes} of them from a snapshot.", flush=True)
    return resumes


if __name__ == "__main__":
    main()
