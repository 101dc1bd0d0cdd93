"""What a merge makes of the datasets that were put in the other ledger.

No version and no binding is lost, and none is shared more widely than its owner's last word on its name.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import reduce
from typing import TypeAlias

from msgspec import json
from msgspec.msgpack import encode
from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import entries_lacking
from tidepool.broker.core.accounts.storage import LOST_UPLOADS, UPLOAD_COUNTER
from tidepool.broker.core.schema import Dataset, LedgerRows, SkippedNumbers, Table
from tidepool.model.access import Act
from tidepool.model.ids import UserName
from tidepool.model.revocations import Revocation
from tidepool.model.spec import Bundle

Writes: TypeAlias = dict[str, bytes | None]


def merged_datasets(
    ours: LedgerRows,
    theirs: LedgerRows,
    skipped: SkippedNumbers,
    upload: Callable[[UserName, Bundle], Writes],
    claim: Callable[[str, int], Writes],
) -> Iterator[Writes]:
    here = {each.key: each for _, each in ours.rows(Table.DATASET, Dataset)}
    sharers = {(each.group, each.name): each.owner for each in here.values() if each.group}
    is_new, knew = skipped.has, _known_to(theirs, ours)
    for _, former in theirs.rows(Table.FORMER_DATASET, Dataset):  # a removal is not repeated, but this is
        old = here.get(former.key)
        is_same = old and old.bundle == former.bundle and not old.campuses
        if old and is_same and former.campuses and is_new(UPLOAD_COUNTER, former.number):
            here[old.key] = replace(old, campuses=former.campuses)
            yield {old.key: encode(here[old.key])} | claim(UPLOAD_COUNTER, former.number)
    tightenings = _tightenings_in(ours)
    removals = (each for each in entries_lacking(theirs, ours) if each.action == Act.DATA_REMOVE)
    removed = {f"{each.user}/{each.subject}": each.at for each in sorted(removals, key=lambda each: each.at)}
    for _, new in theirs.rows(Table.DATASET, Dataset):
        if not is_new(UPLOAD_COUNTER, new.number):
            continue
        old = here.get(new.key)
        words = list(filter(new.precedes, tightenings[new.owner]))
        if old and not knew(old) and old.at >= new.at:
            words.append(old)
        if new.full_name in removed and (not old or removed[new.full_name] >= new.at):
            words.append(replace(new, group="", campuses=()))
        new = reduce(Dataset.tightened, words, new)
        if sharers.get((new.group, new.name), new.owner) != new.owner:
            kept = [new.aside]
            if old and old.bundle == new.bundle:
                kept.append(replace(old, campuses=old.campuses or new.campuses))
        else:
            kept = _both(old, new) if old and not knew(old) else [new]
        writes = upload(new.owner, new.bundle) | {each.key: encode(each) for each in kept}
        if old and old.key in writes:
            writes[old.former_key] = encode(old)
        yield writes | claim(UPLOAD_COUNTER, new.number)


def _tightenings_in(ledger: LedgerRows) -> defaultdict[UserName, list[Dataset]]:
    found = defaultdict[UserName, list[Dataset]](list)
    for _, each in ledger.rows(Table.REVOCATION, Revocation):
        if each.is_of_a_dataset:
            dataset = json.decode(each.name, type=Dataset)
            found[dataset.owner].append(dataset)
    return found


def _both(ours: Dataset, theirs: Dataset) -> list[Dataset]:
    """Neither was put in place of the other. The later has the name."""
    later, earlier = (theirs, ours) if theirs.at > ours.at else (ours, theirs)
    if later.bundle != earlier.bundle:
        return [later, earlier.tightened(later).aside]
    return [replace(later, campuses=later.campuses or earlier.campuses)]


def _known_to(theirs: LedgerRows, ours: LedgerRows) -> Callable[[Dataset], bool]:
    """Whether one of ours is from before the two parted."""
    skipped, last = SkippedNumbers(theirs), theirs.row(Table.COUNTER, UPLOAD_COUNTER, int) or 0
    if theirs.floors() != ours.floors() and theirs.floors().sequence and not skipped.last(LOST_UPLOADS):
        return lambda _: False  # 0.6.0 restored it, so that cannot be known
    return lambda dataset: (
        dataset.number <= last
        and not any(skipped.has(each, dataset.number) for each in (UPLOAD_COUNTER, LOST_UPLOADS))
    )
