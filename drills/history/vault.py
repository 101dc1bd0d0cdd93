"""What docs/formats/vault.md promises: rules 2, 14 and 15 on the brokers' disks, and the vault's process."""

from collections.abc import Iterator

from drills.history.evidence import Evidence
from drills.history.testimony import ReadBack, Rot, Shelved, Stock, Story
from drills.scenario import ON_VAULTS, Action

_SILENCE_SECONDS = 15.0
_LEEWAY_SECONDS = 3.0  # to notice, and to stop
_CATCHING_UP_SECONDS = 30.0


def a_majority_has_what_was_shown(run: Evidence) -> Iterator[str]:
    """A broker that was just wiped, or whose copy of that shelf was rotted, may have had it."""
    brokers = [node.name for node in run.begin.nodes if node.role == "broker"]
    rots = run.every(Rot)
    for look in run.every(Shelved):
        window = look.sent - _CATCHING_UP_SECONDS, look.at
        wiped = {name for name in brokers if any(each.overlaps(*window) for each in run.wipes_of(name))}
        rotted = {
            name
            for rot in rots
            if rot.shelf.endswith(f"/jobs/{look.job}") and window[0] < rot.at < look.at + 1
            for name in rot.brokers
        }
        rotted |= {name for name in brokers if _was_flipped(run, name, *window)}
        if 2 * len({*look.brokers, *wiped, *rotted}) <= len(brokers):
            yield f"the output that job {look.job} showed at {run.when(look.sent)} was only on {look.brokers}"


def files_are_read_back_the_same(run: Evidence) -> Iterator[str]:
    for read in run.every(ReadBack):
        if problem := read.problem or (read.stdout != run.outputs.get(read.job) and "its output has changed"):
            yield f"job {read.job}, read through {read.broker} at {run.when(read.sent)}: {problem}"


def level_vaults_lack_nothing(run: Evidence) -> Iterator[str]:
    """Rot excuses a vault only until the end, since nobody can know of it before a read or a scrub."""
    for stock in run.every(Stock):
        for broker, job in stock.lacking:
            is_wiped = any(stock.sent < each.begins < stock.at for each in run.wipes_of(broker))
            is_rotted = any(broker in r.brokers and r.shelf.endswith(f"/jobs/{job}") for r in run.every(Rot))
            is_rotted |= _was_flipped(run, broker, run.begin.at, stock.at)
            if stock.is_last or not (is_wiped or is_rotted):
                yield f"{broker} lacks some of job {job} at {run.when(stock.sent)}"


def only_what_is_referred_to_is_kept(run: Evidence) -> Iterator[str]:
    for stock in run.every(Stock):
        for broker, job in stock.surplus if stock.is_last else ():
            yield f"{broker} still has blobs that job {job} never committed"
    for story in run.every(Story):
        if story.problem:
            yield f"in the story of {story.name}, at {run.when(story.at)}: {story.problem}"


def a_broker_ends_with_its_vault(run: Evidence) -> Iterator[str]:
    """With an error, and not for a silence of less than 15 s."""
    for outage in run.outages:
        if outage.action in ON_VAULTS:
            due = outage.begins + (_SILENCE_SECONDS if outage.action is Action.PAUSE_VAULT else 0)
            name = f"the {outage.action} of {outage.nodes[0]} at {run.when(outage.begins)}"
            exits = run.exits_during(outage)
            if not exits and outage.ends > due + _LEEWAY_SECONDS:
                yield f"the broker outlived {name}"
            for each in exits:
                if not each.code or abs(each.at - due) > _LEEWAY_SECONDS:
                    yield f"after {name}, the broker ended at {run.when(each.at)} with code {each.code}"


def _was_flipped(run: Evidence, broker: str, since: float, until: float) -> bool:
    return any(
        each.action is Action.FLIP_BITS and since < each.begins < until for each in run.outages_of(broker)
    )
