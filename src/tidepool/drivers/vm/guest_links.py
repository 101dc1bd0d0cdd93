"""In a guest: gives content to results that are links into its drives, which the host never opens."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

from tidepool.files.linked_results import stays_bare
from tidepool.model.job_paths import WORK


def fill(patterns: list[str], drives: list[str]) -> bool:
    """False if there was no room."""
    wanted = {link: target for pattern in patterns for link, target in _links(pattern, drives).items()}
    for link, target in wanted.items():
        link.unlink()
        if subprocess.run(
            ["/bin/cp", "-a", "--no-preserve=links", target, str(link)], check=False
        ).returncode:
            return False
    return True


def _links(pattern: str, drives: list[str]) -> dict[Path, str]:
    matches: set[Path] = set()
    with suppress(ValueError, IndexError, NotImplementedError):  # such as ".", which names no link
        matches = {each.parent.resolve() / each.name for each in Path(WORK).glob(pattern)}
    targets = {each: os.path.realpath(each) for each in matches if Path(WORK) in each.parents}
    tops = tuple(f"{drive}/" for drive in drives)
    links = {each: to for each, to in targets.items() if f"{to}/".startswith(tops) and os.path.exists(to)}
    return {
        link: to
        for link, to in links.items()
        if not stays_bare(
            pattern, len(links) < len(matches), str(link.relative_to(WORK)), to, os.path.isdir(to)
        )
    }
