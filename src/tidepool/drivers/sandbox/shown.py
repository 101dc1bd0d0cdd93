"""What a job's result may be a bare link to: something that it was given to read."""

import os
import stat
from pathlib import Path, PurePosixPath

from tidepool.drivers.interface import Launch
from tidepool.files.containers import ROOT
from tidepool.files.cursor import Place
from tidepool.model.job_paths import DATA, OWN_SOFTWARE, SOFTWARE
from tidepool.model.spec import VM


def is_given(launch: Launch, outside: bytes) -> bool:
    """`outside` is a normal, absolute path, as the job saw it. It blocks."""
    path = PurePosixPath(os.fsdecode(outside))
    if str(path) == os.devnull:  # how a job discards an output
        return True
    for link in launch.spec.software_links:
        if path.is_relative_to(link.path):
            path = link.target / path.relative_to(link.path)
    if launch.spec.runtime == VM:  # whose drives the host never opens
        return any(map(path.is_relative_to, (DATA, OWN_SOFTWARE, *SOFTWARE)))
    mounts = _uploads(launch)
    mounts |= {"/": launch.container / ROOT} if launch.container else {each: Path(each) for each in SOFTWARE}
    top = next(filter(path.is_relative_to, mounts), None)
    return _has(mounts[top], path.relative_to(top)) if top else bool(launch.data) and str(path) == DATA


def place_of(launch: Launch, outside: bytes) -> Place | None:
    """Where the host has that path of the job's data or software, unless a link is on the way. It blocks."""
    path, mounts = PurePosixPath(os.fsdecode(outside)), {} if launch.spec.runtime == VM else _uploads(launch)
    if top := next(filter(path.is_relative_to, mounts), None):
        here = mounts[top].resolve() / path.relative_to(top)
        if os.path.realpath(here) == str(here) and here.exists():
            return Place(here.parent, os.fsencode(here.name))
    return None


def _uploads(launch: Launch) -> dict[str, Path]:
    software = {OWN_SOFTWARE: launch.software} if launch.software else {}
    return {f"{DATA}/{name}": each for name, each in launch.data.items()} | software


def _has(folder: Path, path: PurePosixPath) -> bool:
    """A link on the way is trusted, since the agent must not follow one."""
    try:
        for name in path.parts:
            if stat.S_ISLNK((folder := folder / name).lstat().st_mode):
                break
    except OSError:
        return False
    return True
