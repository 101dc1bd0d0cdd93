"""How a job whose checkpoints are files offers a safe point."""

from tidepool.model.spec import FEATURES, SNAPSHOTS


def offered_features() -> tuple[str, ...]:
    return tuple(name for name in FEATURES if name != SNAPSHOTS)
