"""Renames a folder inside compiled programs, without moving a byte.

Code points into the middle of strings: a linker stores "r" as the tail of "/envs/solver", and Fortran's
constants follow each other with nothing between them. So the new name is as long as the old one, by way of
extra slashes, and ends in the same word: "/software/////solver". That is a folder of links to its neighbours.
"""

import os
import re
from collections.abc import Container, Mapping
from typing import NamedTuple

from tidepool.files.bundle import shown
from tidepool.model.errors import Code, TidepoolError


class Renamed(NamedTuple):
    program: bytes
    aliases: set[bytes]  # the absolute paths that must show what their parents hold


def renamed(
    name: str, program: bytes, places: Mapping[bytes, bytes], taken: Container[bytes], *, keeps_tails: bool
) -> Renamed:
    """`places` has the new name for each old one, and `taken` the paths that the job will already have."""
    aliases = set()

    def new_name(match: re.Match[bytes]) -> bytes:
        old, new = match[0], places[match[0]]
        if len(old) < len(new):
            raise TidepoolError(
                Code.INVALID,
                f"{name!r} names {shown(old)}, and has no room for {os.fsdecode(new)} in its place. "
                "Make the environment in a folder with a longer path.",
            )
        tail = os.path.basename(old[len(new) + 1 :]) if keeps_tails else b""
        while tail and (tail in (b".", b"..") or new + b"/" + tail in taken):
            tail = tail[1:]
        if tail:
            aliases.add(new + b"/" + tail)
        return new + tail.rjust(len(old) - len(new), b"/")

    olds = b"|".join(map(re.escape, sorted(places, key=len, reverse=True)))
    return Renamed(re.sub(rb"(?:%b)(?![\w.+@-])" % olds, new_name, program), aliases)
