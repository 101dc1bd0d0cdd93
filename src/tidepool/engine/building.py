"""Builds the engine. The wheel's build imports this package, so it uses only the standard library."""

import fcntl
import hashlib
import os
import shutil
import sys
from functools import cache
from pathlib import Path

from tidepool.engine import editing, source, toolchain

HERE = Path(__file__).parent
# What else is installed must not change the engine, so every optional library is hidden.
MAKE = (
    *("PKG_CONFIG=false", "FEATURE_TEST_LIBBSD_DEV=no", "FEATURE_TEST_X86_COMPAT=no"),
    *("WERROR=0", "criu"),  # a later compiler will find more to warn of
)
_PROTO = "google/protobuf/descriptor.proto"  # CRIU has a link to the installed one
_GCC = ("gcc", "-O2", "-Wall", "-s")
_FIX = f"To build it, run `{sys.executable} -m tidepool.engine` as the user who installed Tidepool."
ADDRESS = "-Wl,-Ttext-segment=0x6f000000"  # by which a restored job's filter lets CRIU's calls pass


@cache
def program(name: str = "criu") -> Path:
    """CRIU, or what NAME.c in this folder compiles to. Raises `NoEngine`.

    Their folder is named after the sources, so a checkout in which those have changed builds them again.
    """
    folder = HERE / "built" / _fingerprint()
    if not folder.exists() and not os.access(source.cache() / source.NAME, os.W_OK):
        _check_machine()
        raise source.NoEngine(f"The engine of snapshots is not installed. {_FIX}")
    return (folder if folder.exists() else build()) / name


def build() -> Path:
    """The folder of the programs, their licences and CRIU's source. It may download. Raises `NoEngine`."""
    if not (folder := HERE / "built" / _fingerprint()).exists():
        _check_machine()
        try:
            _build(folder)
        except (OSError, source.NoEngine) as error:
            raise source.NoEngine(f"The engine of snapshots could not be built: {error}\n{_FIX}") from error
    return folder


def _check_machine() -> None:
    if os.uname().machine != "x86_64":
        raise source.NoEngine("Snapshots need an x86_64 machine.")
    if not shutil.which("apt-get"):
        raise source.NoEngine(
            "The engine of snapshots is built with apt. Install a wheel that was made on Debian."
        )


def _fingerprint() -> str:
    paths = sorted([*editing.FOLDER.iterdir(), *HERE.glob("*.[ch]"), *HERE.glob("*/*.[ch]")])
    texts = [(path.name, path.read_bytes()) for path in paths]
    return _hash(texts)


def _hash(*more: object) -> str:
    return hashlib.sha256(repr((source.SHA256, MAKE, more)).encode()).hexdigest()[:12]


def _build(folder: Path) -> None:
    source.cache().mkdir(parents=True, exist_ok=True)
    with (source.cache() / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (cached := source.cache() / folder.name).exists():
            with source.new_folder(cached) as new:
                _fill(new)
        if not folder.exists():
            with source.new_folder(folder) as new:
                shutil.copytree(cached, new, dirs_exist_ok=True)
                for path in (folder.parent, new, *new.iterdir()):  # jobs run as another user
                    path.chmod(0o755 if path.stat().st_mode & 0o100 else 0o644)


def _fill(folder: Path) -> None:
    shutil.copy(source.archive(), folder)
    tools = toolchain.find()
    _compile(tools).replace(folder / "criu")
    for path in HERE.glob("*.c"):
        text = path.with_name(path.name.removeprefix("low_")).read_text()
        flags = text.partition("// cc:")[2].partition("\n")[0].split()
        source.run(*_GCC, "-o", folder / path.stem, path.name, *flags, folder=HERE, env=tools.env)
    (folder / "licences").mkdir()
    shutil.copy(source.pristine() / "COPYING", folder / "licences" / "criu.copyright")
    toolchain.copy_licences(tools, folder / "licences")


def _compile(tools: toolchain.Toolchain) -> Path:
    """One tree is kept, so that make redoes only what an edit has changed."""
    pristine = source.pristine()
    tree = source.cache() / f"tree-{_hash(tools.root, tools.sources)}"
    edited_before = tree / "edited"
    if not edited_before.exists():
        source.unpack(tree)
        (tree / editing.HEADERS).mkdir(exist_ok=True)
        (tree / "images" / _PROTO).unlink()
        (tree / "images" / _PROTO).symlink_to(tools.root / "usr/include" / _PROTO)
        edited_before.touch()
    files = {file: (pristine / file).read_text() for file in edited_before.read_text().split()}
    files |= editing.edited_files(pristine, editing.topics())
    edited_before.write_text("\n".join(files))
    files |= {f"{editing.HEADERS}/{path.name}": path.read_text() for path in editing.FOLDER.glob("*.[ch]")}
    for file, text in files.items():
        if not (path := tree / file).exists() or path.read_text() != text:
            path.write_text(text)
    env = tools.env | {"WRAPFLAGS": f"-static -s {ADDRESS}"}
    flags = f"USERCFLAGS=-I{tools.root / 'usr/include/libnl3'} -Werror=implicit-function-declaration"
    source.run("make", f"-j{min(os.cpu_count() or 1, 12)}", flags, *MAKE, folder=tree, env=env)
    return tree / "criu" / "criu"
