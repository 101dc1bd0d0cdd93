"""Runs a job that is saved only when it exits with 85, and a virtual machine's monitor."""

from tidepool.model.spec import FEATURES, SNAPSHOTS, UNLISTED


def offered_features() -> tuple[str, ...]:
    return tuple(name for name in FEATURES if name not in (SNAPSHOTS, UNLISTED))
