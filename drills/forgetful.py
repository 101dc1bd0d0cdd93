#!/usr/bin/env python
"""`tidepool` with a planted older restore, for `promises-false-deaths`. The checker must catch it.

Holders keep old copies, and one that restores a job takes the one before the save. Nothing says so.
"""

from collections.abc import Awaitable, Callable
from unittest.mock import patch

from msgspec.structs import replace

from tidepool.__main__ import main
from tidepool.checkpoint import extra
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.host.instance.restoring import restore
from tidepool.host.instance.workplace import Workplace


async def restore_an_older_one(place: Workplace, track: Callable[[], Awaitable[Tracker]]) -> None:
    store, order, saved = place.services.adapter.store, place.order, place.order.record.saved
    assert saved is not None
    for older in [each for each in store.versions(place.job) if each.number < saved.checkpoint.number][-1:]:
        output, _ = extra.decode(store.manifest(place.job, older).extra)
        record = replace(order.record, saved=replace(saved, checkpoint=older), output=output)
        place.order = replace(order, record=record)
    try:
        await restore(place, track)
    finally:
        place.order = order


if __name__ == "__main__":
    with (
        patch("tidepool.host.instance.worker.restore", restore_an_older_one),
        patch("tidepool.checkpoint.store.CopyStore.drop", lambda store, *copy: store.take_back(*copy)),
    ):
        main()
