"""Times an object's way from a real S3 server to a job, and checks its bytes. Needs SeaweedFS's `weed`.

python -m drills.bench.remote_data --size 20GB --random 0.1 [--kill]

The disk needs the size once, and five times its random part.
"""

import hashlib
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import botocore.session
import click
from botocore.exceptions import BotoCoreError, ClientError

from drills.batches import Researcher, require, researcher, timed
from tidepool.cli.options import SIZE
from tidepool.client import Client

LINE_BYTES = 1 << 16
PATIENCE_SECONDS = 1800
READ = "import hashlib, sys; print(hashlib.file_digest(open(sys.argv[1], 'rb'), 'sha256').hexdigest())"


@contextmanager
def s3_server(weed: str, folder: Path) -> Iterator[Any]:
    """Returns a client of its bucket `lab`, whose settings it also puts in the environment."""
    folder.mkdir()
    address, key = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}.1", os.urandom(8).hex()
    user = {"name": "ada", "credentials": [{"accessKey": key, "secretKey": key}], "actions": ["Admin"]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://{address}:8333",
        AWS_ACCESS_KEY_ID=key,
        AWS_SECRET_ACCESS_KEY=key,
        AWS_DEFAULT_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    )
    flags = [f"-ip={address}", "-dir=.", "-s3", "-s3.config=users.json", "-master.telemetry=false"]
    flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-volume.max=30"]
    with (folder / "log").open("w") as log:
        server = subprocess.Popen([weed, "server", *flags], cwd=folder, stdout=log, stderr=log)
    try:
        s3 = botocore.session.Session().create_client("s3")

        def has_bucket() -> bool:
            with suppress(BotoCoreError, ClientError):
                return bool(s3.create_bucket(Bucket="lab"))
            require(server.poll() is None, f"SeaweedFS ended: {(folder / 'log').read_text()[-2000:]}")
            return False

        until(has_bucket)
        yield s3
    finally:
        server.kill()
        server.wait()


def put(key: str, size: int, share: float) -> str:
    """Returns its SHA-256. It goes in by SeaweedFS's own port, which stores text compressed."""
    digest = hashlib.sha256()

    def lines() -> Iterator[bytes]:
        for start in range(0, size, LINE_BYTES):
            digest.update(line := os.urandom(int(share * LINE_BYTES)).ljust(LINE_BYTES, b"N")[: size - start])
            yield line

    with closing(HTTPConnection(urlsplit(os.environ["AWS_ENDPOINT_URL"]).hostname or "", 8888)) as filer:
        kind = "text/plain" if share < 1 else "application/zip"
        filer.request(
            "PUT", f"/buckets/lab/{key}", lines(), {"Content-Type": kind, "Content-Length": str(size)}
        )
        require((answer := filer.getresponse()).status < 300, f"SeaweedFS says {answer.read()!r}")
    return digest.hexdigest()


def until(found: Callable[[], Any]) -> Any:
    give_up_at = time.monotonic() + PATIENCE_SECONDS
    while not (value := found()):
        require(time.monotonic() < give_up_at, "It never came to that.")
        time.sleep(0.1)
    return value


def node_with(user: Researcher, pattern: str, size: int) -> str | None:
    """One that has that many bytes in such files."""
    for node in user.pool.nodes:
        with suppress(FileNotFoundError):
            if sum(each.stat().st_blocks * 512 for each in user.pool.folder(node).glob(pattern)) >= size:
                return node.name
    return None


def restart(user: Researcher, name: str, doing: str, wipe: bool = False) -> None:
    user.pool.kill(name)
    if wipe:
        user.pool.wipe(name)
    user.pool.start(name)
    click.echo(f"Killed {name}, which was {doing}.")


def deliver(user: Researcher, s3: Any, size: int, share: float, kill: bool) -> None:
    with timed(f"Putting {size:,} bytes in S3"):
        digest = put(key := f"reads-{size}.txt", size, share)
    with timed("Only reading it"):
        for _ in s3.get_object(Bucket="lab", Key=key)["Body"].iter_chunks(4 << 20):
            pass
    words = "submit", "--data", f"s3://lab/{key}", "--disk=1GB", "--", "python3", "-c", READ, f"/data/{key}"
    with timed("submit"), ThreadPoolExecutor() as threads:
        submitted = threads.submit(user.run, *words)
        if kill:
            broker = until(lambda: submitted.done() or node_with(user, "data/fetching/*/*", size // 4))
            require(not (submitted.done() and submitted.result()), "It was fetched before the kill.")
            restart(user, broker, "fetching it")
        job = submitted.result()
    with timed("submit again, unchanged"):
        user.run("cancel", user.run("submit", "--after", job, *words[1:]))
    s3.delete_object(Bucket="lab", Key=key)
    with timed("Until the job runs"), Client(user.pool.client_file) as client:
        if kill:
            host = until(lambda: node_with(user, "data/work/inputs/*/*", int(size * share) // 4))
            restart(user, host, "receiving it", wipe=True)
            until(lambda: node_with(user, "data/work/inputs/*/*", int(size * share) // 4))
            restart(user, next(node.name for node in user.pool.ps() if node.leader is True), "the leader")
        until(lambda: (view := client.status(job)).epoch or view.is_over)
    with timed("Until it has ended"):
        user.wait(job)
    require(user.run("logs", job) == digest, "The job read other bytes.")
    click.echo("The job read the right bytes.")


@click.command(help=__doc__)
@click.option("--size", type=SIZE, default="1GB", show_default=True)
@click.option("--random", "share", default=1.0, show_default=True, help="The part that does not compress.")
@click.option("--kill", is_flag=True, help="Kill a host and two brokers while it is on its way.")
def main(size: int, share: float, kill: bool) -> None:
    require(bool(weed := shutil.which("weed") or ""), "Install SeaweedFS, as from conda-forge.")
    with researcher(None, hosts_a_lab=1) as user, s3_server(weed, user.folder / "s3") as s3:
        user.run("origins", "allow", "s3://lab")
        deliver(user, s3, 1000, share, kill=False)
        deliver(user, s3, size, share, kill)


if __name__ == "__main__":
    main()
