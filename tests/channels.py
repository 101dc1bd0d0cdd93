"""A small conda channel and wheels. Its `python` runs the system's."""

import hashlib
import io
import json
import sys
import tarfile
import zipfile

import pytest
import zstandard

BUILT_IN = "/build/placeholder_placeholder"
PYTHON = "{}.{}".format(*sys.version_info)
SITE = f"lib/python{PYTHON}/site-packages"


def tar_of(files):
    """A text is a file, and a tuple holds the target of a link."""
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for name, content in files.items():
            member = tarfile.TarInfo(name)
            if isinstance(content, tuple):
                member.type, member.linkname, content = *content, ""
            member.size, member.mode = len(content.encode()), 0o755 if name.startswith("bin/") else 0o644
            archive.addfile(member, io.BytesIO(content.encode()))
    return buffer.getvalue()


class Channel:
    def __init__(self, top):
        self.folder, self.wheels, self._records = top / "conda-forge", top / "wheels", {}
        for each in (self.folder / "linux-64", self.folder / "noarch", self.wheels):
            each.mkdir(parents=True)
        (self.folder / "noarch/repodata.json").write_text("{}")
        python = f'#!/bin/sh\nPYTHONPATH={BUILT_IN}/{SITE}:$PYTHONPATH exec /usr/bin/python3 "$@"\n'
        self.add("python", f"{PYTHON}.0", {"bin/python": python})

    def add(self, name, version, files, commands=(), **record):
        marks = {"prefix_placeholder": BUILT_IN}
        paths = [
            {"_path": path, "file_mode": "binary" if "\0" in content else "text"} | marks
            for path, content in files.items()
            if BUILT_IN in content
        ]
        info = {
            "info/paths.json": json.dumps({"paths": paths}),
            "info/index.json": json.dumps(record),
            "info/link.json": json.dumps({"noarch": {"entry_points": commands}}),
        }
        with zipfile.ZipFile(file := self.folder / "linux-64" / f"{name}-{version}-0.conda", "w") as outer:
            outer.writestr("info-a.tar.zst", zstandard.compress(tar_of(info)))
            outer.writestr("pkg-a.tar.zst", zstandard.compress(tar_of(files)))
        record |= {"name": name, "version": version, "build": "0", "build_number": 0, "subdir": "linux-64"}
        self._records[file.name] = record | {"sha256": hashlib.sha256(file.read_bytes()).hexdigest()}
        file.with_name("repodata.json").write_text(json.dumps({"packages.conda": self._records}))
        return file

    def add_wheel(self, name, version, files, needs=(), tag="py3-none-any"):
        lines = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}"]
        with zipfile.ZipFile(file := self.wheels / f"{name}-{version}-{tag}.whl", "w") as wheel:
            metadata = "\n".join(lines + [f"Requires-Dist: {each}" for each in needs])
            for path, content in (files | {f"{name}-{version}.dist-info/METADATA": metadata}).items():
                wheel.writestr(path, content)
        return file


@pytest.fixture
def channel(tmp_path, monkeypatch):
    made = Channel(tmp_path / "channels")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("CONDA_CHANNEL_ALIAS", made.folder.parent.as_uri())
    monkeypatch.setenv("UV_DEFAULT_INDEX", made.wheels.as_uri())
    monkeypatch.setenv("UV_FIND_LINKS", str(made.wheels))
    return made
