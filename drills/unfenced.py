#!/usr/bin/env python
"""`tidepool` with a planted stale commit, for `promises-false-deaths`. The checker must catch it.

A runner that was replaced while silent is not stopped. When it wakes, the leader takes its saves in place of
its successor's. Its chain is whole and its answer is right, so the drill's own verdict sees nothing.
"""

import time
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from tidepool.__main__ import main
from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.jobs.changes import Changes, RefusedError
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.history import Histories
from tidepool.host.core.instance import Instance
from tidepool.model.job import JobRecord, Placement
from tidepool.model.site_messages import Action

_AWAKE_SECONDS = 38.0  # after its replacement, in that scenario
_replaced: dict[str, tuple[Placement, float]] = {}
_decide, _follow, _is_stale = Changes._decide, Histories.follow, Instance.is_stale


def follow(histories: Histories, old: JobRecord, new: JobRecord, *account: Any) -> None:
    if old.runner and old.trial and old.trial == new.runner:
        _replaced[old.id] = old.runner, time.monotonic() + _AWAKE_SECONDS
    if not (new.runner and new.runner.epoch < new.epoch):
        _follow(histories, old, new, *account)


def decide(changes: Changes, record: JobRecord, family: Family, action: Action) -> JobRecord:
    if record.id not in _replaced:
        return _decide(changes, record, family, action)
    if time.monotonic() < _replaced[record.id][1]:
        raise RefusedError("the stale instance is to commit first")
    return replace(record, version=record.version + 1, runner=_replaced.pop(record.id)[0])


def is_stale(instance: Instance, record: JobRecord) -> bool:
    return not (instance.is_runner and record.runner) and _is_stale(instance, record)


if __name__ == "__main__":
    with (
        patch.object(Histories, "follow", follow),
        patch.object(Changes, "_decide", decide),
        patch.object(Storage, "for_upload", lambda storage, host, job: storage.record(job)),
        patch.object(Instance, "is_stale", is_stale),
    ):
        main()
