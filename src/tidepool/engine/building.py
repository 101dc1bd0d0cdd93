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


@cache
def program() -> Path:
    """It is named after its source, so a checkout in which that has changed builds it again."""
    built = HERE / "built" / f"criu-{_fingerprint()}"
    if not built.exists():
        try:
            _build(built)
        except OSError as error:
            raise source.NoEngine(f"The engine could not be built: {error}") from error
    return built


def _fingerprint() -> str:
    edits = [(path.name, path.read_bytes()) for path in sorted(editing.FOLDER.iterdir())]
    return hashlib.sha256(repr((source.SHA256, MAKE, edits)).encode()).hexdigest()[:12]


def _build(built: Path) -> None:
    with (source.cache() / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if built.exists():
            return
        if not (cached := source.cache() / built.name).exists():
            _compile().replace(cached)
        built.parent.mkdir(exist_ok=True)
        Path(shutil.copy(cached, built.with_name("new"))).replace(built)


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
    env = {"PATH": os.environ.get("PATH", os.defpath), "WRAPFLAGS": "-static -s"}
    source.run("make", f"-j{min(os.cpu_count() or 1, 12)}", *MAKE, folder=tree, env=env)
    return tree / "criu" / "criu"
