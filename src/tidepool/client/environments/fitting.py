"""Keeps a file's pip section from breaking its conda packages."""

import logging
from collections.abc import Callable, Iterable, Iterator

from tidepool.client.environments import conda
from tidepool.client.environments.layers import Layer
from tidepool.client.environments.packages import Package, refusal
from tidepool.client.environments.wheels import Installed, Unreachable, needs_of
from tidepool.model.errors import TidepoolError

log = logging.getLogger(__name__)


def fitting(
    solve: Callable[[Iterable[str]], list[Package]],
    packages: dict[Layer, Package],
    installed: dict[str, Installed],
) -> list[Package]:
    """Wheels that replace nothing with a version which a remaining conda package forbids.

    `solve` is given the names of those that must stay.
    """
    chosen, kept = solve(()), dict[str, str]()
    while broken := dict(_broken(chosen, packages, installed)).items() - kept.items():
        kept |= broken
        try:
            chosen = solve(kept)
        except Unreachable:
            raise
        except TidepoolError:
            raise refusal(
                f"{' '.join(kept.values())} Name versions that fit, or take both from pip."
            ) from None
    for each in (each for each in chosen if each.name in installed):
        log.warning("pip's %s %s replaces conda's %s.", each.name, each.version, installed[each.name].version)
    return chosen


def _broken(
    chosen: list[Package], packages: dict[Layer, Package], installed: dict[str, Installed]
) -> Iterator[tuple[str, str]]:
    replacing = [each for each in chosen if each.name in installed]
    gone = {installed[each.name].layer for each in replacing}
    for wheel in replacing:
        old = installed[wheel.name]
        forbidding = {
            each.layer
            for each in installed.values()
            for name, need in needs_of(each)
            if name == wheel.name
            and not need.marker
            and need.specifier.contains(old.version, prereleases=True)
            if not need.specifier.contains(wheel.version, prereleases=True)
        }
        for layer, package in packages.items():
            stays = layer.entries and layer not in gone
            if stays and (layer in forbidding or conda.forbids(package, packages[old.layer], wheel.version)):
                needed, by = (f"{each.name} {each.version}" for each in (wheel, package))
                yield wheel.name, f"Its pip section needs {needed}, which conda's {by} forbids."
