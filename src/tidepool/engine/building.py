"""Builds the engine. The wheel's build imports this package, so it uses only the standard library."""

import fcntl
import hashlib
import os
import shutil
from functools import cache
from pathlib import Path

from tidepool.engine import editing, source

HERE = Path(__file__).parent
# What else is installed must not change the engine, so every optional library is hidden.
MAKE = (
    *("PKG_CONFIG=false", "FEATURE_TEST_LIBBSD_DEV=no", "FEATURE_TEST_X86_COMPAT=no"),
    *("USERCFLAGS=-I/usr/include/libnl3", "criu"),
)
ADDRESS = "-Wl,-Ttext-segment=0x6f000000"  # by which a restored job's filter lets CRIU's calls pass


@cache
def program(name: str = "criu") -> Path:
    """CRIU, or what NAME.c in this folder compiles to. Raises `NoEngine`.

    Their folder is named after the sources, so a checkout in which those have changed builds them again.
    """
    folder = HERE / "built" / _fingerprint()
    if not folder.exists():
        try:
            _build(folder)
        except OSError as error:
            raise source.NoEngine(f"The engine could not be built: {error}") from error
    return folder / name


def _fingerprint() -> str:
    paths = sorted([*editing.FOLDER.iterdir(), *HERE.glob("*.[ch]"), *HERE.glob("*/*.[ch]")])
    texts = [(path.name, path.read_bytes()) for path in paths]
    return hashlib.sha256(repr((source.SHA256, MAKE, texts)).encode()).hexdigest()[:12]


def _build(folder: Path) -> None:
    with (source.cache() / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (cached := source.cache() / folder.name).exists():
            with source.new_folder(cached) as new:
                _compile().replace(new / "criu")
                for path in HERE.glob("*.c"):
                    flags = path.read_text().partition("// cc:")[2].partition("\n")[0].split()
                    source.run(
                        "gcc", "-O2", "-Wall", "-s", "-o", new / path.stem, path.name, *flags, folder=HERE
                    )
        if not folder.exists():
            with source.new_folder(folder) as new:
                shutil.copytree(cached, new, dirs_exist_ok=True)


def _compile() -> Path:
    """One tree is kept, so that make redoes only what an edit has changed."""
    pristine = source.pristine()
    tree = source.cache() / f"tree-{hashlib.sha256(repr((source.SHA256, MAKE)).encode()).hexdigest()[:12]}"
    edited_before = tree / "edited"
    if not edited_before.exists():
        source.unpack(tree)
        (tree / editing.HEADERS).mkdir(exist_ok=True)
        edited_before.touch()
    files = {file: (pristine / file).read_text() for file in edited_before.read_text().split()}
    files |= editing.edited_files(pristine, editing.topics())
    edited_before.write_text("\n".join(files))
    files |= {f"{editing.HEADERS}/{path.name}": path.read_text() for path in editing.FOLDER.glob("*.[ch]")}
    for file, text in files.items():
        if not (path := tree / file).exists() or path.read_text() != text:
            path.write_text(text)
    env = {"PATH": os.environ.get("PATH", os.defpath), "WRAPFLAGS": f"-static -s {ADDRESS}"}
    source.run("make", f"-j{min(os.cpu_count() or 1, 12)}", *MAKE, folder=tree, env=env)
    return tree / "criu" / "criu"
