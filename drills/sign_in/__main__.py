"""Signs in through npm's oidc-provider, filling in its pages as a browser would, while the leader dies."""

import html
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlencode, urljoin

from tidepool.local.pool import LocalPool

PACKAGE = "oidc-provider@9.18.0"
TIDEPOOL = (sys.executable, "-m", "tidepool.cli")


def tidepool(config: Path, *words: str | Path) -> str:
    environment = os.environ | {"TIDEPOOL_CONFIG": str(config)}
    return subprocess.check_output([*TIDEPOOL, *words], env=environment, text=True)


@contextmanager
def provider(folder: Path, *options: str) -> Iterator[str]:
    script = shutil.copy(Path(__file__).with_name("provider.mjs"), folder)
    with subprocess.Popen(
        ["node", script, *options], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as server:
        try:
            yield next(line for line in server.stdout or () if line.startswith("issuer ")).split()[1]
        finally:
            server.kill()


def approve(page: str, name: str) -> None:
    """Submits each page's first form, until a page has none."""
    browser = urllib.request.build_opener(urllib.request.HTTPCookieProcessor())
    answer = browser.open(page)
    while form := re.search(r'<form[^>]*action="([^"]*)".*?</form>', answer.read().decode(), re.DOTALL):
        hidden = dict(re.findall(r'type="hidden" name="(\w+)" value="([^"]*)"', form[0]))
        fields = urlencode(hidden | {"login": name, "password": "any"}).encode()
        answer = browser.open(urljoin(answer.url, html.unescape(form[1])), fields)


def sign_in(pool: LocalPool, issuer: str, name: str, file: Path) -> None:
    options = ("--issuer", issuer, "--client-id", "tidepool", "--group", "Physics")
    address = tidepool(pool.client_file, "providers", "add", "north.edu", *options).split()[-1]
    tidepool(pool.client_file, "brokers", "--wait")
    leader = next(node for node in pool.ps() if node.leader is True)
    environment, began = os.environ | {"TIDEPOOL_CONFIG": str(file)}, time.monotonic()
    with subprocess.Popen(
        [*TIDEPOOL, "login", address], env=environment, stderr=subprocess.PIPE, text=True
    ) as login:
        assert login.stderr
        page = login.stderr.readline().split()[1]
        pool.kill(leader.name)
        approve(page, name)
        print(login.stderr.read(), end="")
    print(f"That took {time.monotonic() - began:.1f} s, with {leader.name} killed.")
    assert login.returncode == 0
    tidepool(file, "wait", tidepool(file, "submit", "--", "true").strip())
    assert re.search(rf"{name} .* Physics", tidepool(pool.client_file, "users"))
    tidepool(file, "local", "start", pool.path, leader.name)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        subprocess.run(["npm", "install", "--silent", "--prefix", folder, PACKAGE], check=True)
        sizes = ("--brokers", "3", "--campuses", "1", "--labs", "3", "--hosts-per-lab", "1")
        tidepool(folder, "local", "up", folder / "pool", *sizes)
        try:
            for name, options in (("ada", ()), ("bo", ("bare",))):  # whose ID tokens carry only the subject
                with provider(folder, *options) as issuer:
                    sign_in(
                        LocalPool.open(folder / "pool"), issuer, f"{name}@north.edu", folder / f"{name}.toml"
                    )
        finally:
            tidepool(folder, "local", "down", folder / "pool")
    print("Both signed in, and ran a job.")


main()
