"""No snapshot counts until it has been restored, up to the moment before the job would run.

That happens beside the job, in a sandbox that is thrown away, and with only the bytes that a restore itself
reads. See journal/rehearsing-snapshots.md.
"""

from bisect import bisect_left
from collections.abc import Callable, Mapping
from dataclasses import replace
from pathlib import Path

from tidepool.checkpoint.restore.hollow import Hollow
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tree import remove_tree
from tidepool.checkpoint.virtual_files import Pieces
from tidepool.drivers.interface import Declined, Disturbed, Gauge, Launch, Use
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.sandbox.looks import LookFolder
from tidepool.drivers.snapshot import layout, plan
from tidepool.drivers.snapshot.run import REHEARSED
from tidepool.drivers.snapshot.sandbox import SnapshotSandbox
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Cause, Outcome
from tidepool.model.platforms import ANYWHERE
from tidepool.tasks import in_thread, uninterrupted

MANY_NAMES = 2000  # of more, only those are made that the image may refer to


async def rehearse(launch: Launch, manifest: Manifest, essentials: Mapping[str, Pieces]) -> None:
    """`launch` is the job's own. Raises `Declined` or `Disturbed`."""
    is_thinned = len(manifest.entries) > MANY_NAMES
    outcome = await _try(launch, manifest, essentials, is_thinned)
    if is_thinned and outcome.cause is Cause.CANNOT_RESTORE:  # perhaps for want of a name
        outcome = await _try(launch, manifest, essentials, False)
    why = (outcome.detail or outcome.cause).rstrip(".")
    if outcome.cause is Cause.CANNOT_RESTORE:
        raise Declined(f'A trial restore of it failed: {why}. If that lasts, try checkpoint = "exit".')
    if outcome != REHEARSED:
        raise Disturbed(f"A trial restore was cut short: {why}.")


async def _try(
    launch: Launch, manifest: Manifest, essentials: Mapping[str, Pieces], is_thinned: bool
) -> Outcome:
    folder = launch.directory.with_name("rehearsal")  # on the job's own file system
    try:
        hollow = await in_thread(_lay_out, manifest, essentials, is_thinned, folder / "state")
        beside = _beside(launch, folder, hollow)
        sandbox = SnapshotSandbox(bubblewrap.program(), beside, ANYWHERE)
        try:
            outcome = await sandbox.next_event()
        finally:
            await uninterrupted(sandbox.kill())
            launch.use.rehearsing_seconds += beside.use.cpu_seconds
        assert isinstance(outcome, Outcome)
        return outcome
    except TidepoolError as error:
        return Outcome(Cause.CANNOT_RESTORE, detail=error.message)
    except OSError as error:
        return Outcome(Cause.HOST_FAULT, detail=error.strerror or str(error))
    finally:
        await in_thread(remove_tree, folder)


def _lay_out(manifest: Manifest, essentials: Mapping[str, Pieces], is_thinned: bool, state: Path) -> Hollow:
    hollow = Hollow(manifest, essentials)
    if is_thinned:
        hollow.keep_only(_names_in(essentials), layout.IMAGE.encode())
    hollow.lay_out(state)
    plan.make_state(state, hollow)
    (state / layout.IMAGE / layout.REHEARSAL).touch()
    return hollow


def _names_in(essentials: Mapping[str, Pieces]) -> Callable[[bytes], bool]:
    """Whether a name follows a slash anywhere in the image."""
    starts = sorted(
        {
            part[:255]
            for name, pieces in essentials.items()
            if name.startswith(f"{layout.IMAGE}/") and not name.endswith(layout.IDENTITIES)
            for _, content in pieces
            for part in content.split(b"/")
        }
    )
    return lambda name: (at := bisect_left(starts, name)) < len(starts) and starts[at].startswith(name)


def _beside(launch: Launch, folder: Path, hollow: Hollow) -> Launch:
    return replace(
        launch,
        directory=folder / "state",
        scratch=folder / "scratch",
        stdout=folder / "stdout",
        stderr=folder / "stderr",
        disk_used=Gauge(),
        use=Use(),
        looks=LookFolder(),
        gives_way=False,  # like the dump, or an owner's work could put a save off for minutes
        may_print=lambda: True,
        virtual_files=hollow,
    )
