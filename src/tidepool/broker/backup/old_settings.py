"""Takes the settings that were changed in an old ledger into the pool that went on without it.

Each side's audit log says what it has changed since they parted. If both changed one, the pool's stands,
unless the pool only has it from another old ledger. Then the later does.
"""

from collections.abc import Iterator
from math import inf

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Stored, entries_lacking
from tidepool.broker.core.accounts.storage import UPLOAD_COUNTER
from tidepool.broker.core.accounts.users import fields_changed
from tidepool.broker.core.schema import BLANK_SUBJECT, ONLY, Account, Dataset, Inputs, LedgerRows, Table
from tidepool.broker.ledger.interface import Record
from tidepool.broker.replication.lineage import has, last_write
from tidepool.model.access import Act, id_of
from tidepool.model.revocations import EVERYONE, Revocation, Revoked
from tidepool.model.views import JoinGrant, Role

_BY_SUBJECT: dict[str, Table] = {
    **dict.fromkeys((Act.USER_ADD, Act.USER_CHANGE), Table.USER),
    **dict.fromkeys((Act.PROVIDER_ADD, Act.PROVIDER_REMOVE), Table.PROVIDER),
    **dict.fromkeys((Act.NODE_DRAIN, Act.NODE_UNDRAIN), Table.DRAIN),
    Act.GROUP_CHANGE: Table.GROUP,
    Act.POOL_FLEET: Table.PLAN,
}
_OF_THE_POOL: dict[str, Table] = {
    **dict.fromkeys((Act.ORIGIN_ALLOW, Act.ORIGIN_REMOVE), Table.ORIGINS),
    Act.POOL_BACKUP_KEY: Table.BACKUP_KEY,
    Act.POOL_NOTIFY: Table.NOTIFY,
}
_WHOLE = ""  # in place of a field
_DEFAULTS: dict[str, str] = {Act.POOL_IMAGE: "is_default_image", Act.POOL_CONTAINER: "is_default_container"}


def settings_to_take(
    ours: list[Record], theirs: list[Record], merged: list[Record], *, is_real: bool
) -> tuple[dict[str, bytes | None], list[str]]:
    """The writes, to follow the merge of those two, and the keys of the settings that both changed.

    Unless theirs `is_real`, it may be a rehearsal's, which overrules nobody and withdraws no dataset.
    """
    our_rows, their_rows, here, there = LedgerRows(ours), LedgerRows(theirs), dict(ours), dict(theirs)
    entries, our_entries = entries_lacking(our_rows, their_rows), entries_lacking(their_rows, our_rows)
    changed_here = set(map(_key_of, our_entries))
    changed = set(map(_key_of, entries))
    issued = {each.subject for each in entries if each.action == Act.TOKEN_ISSUE}
    if has(theirs, last_write(ours)):  # then every difference is theirs, even if their audit log is lost
        tables = (Table.DATASET, *_BY_SUBJECT.values(), *_OF_THE_POOL.values())
        changed |= {key for key in (*here, *there) if key.partition("/")[0] in tables}
        issued = {id_of(digest) for digest in (*their_rows.raw(Table.TOKEN), *their_rows.raw(Table.JOIN))}
    defaults = {
        act: _default_taken(LedgerRows(merged), their_rows, _DEFAULTS[act]) for act in changed & {*_DEFAULTS}
    }
    changed = {key for key in changed if here.get(key) != there.get(key) or defaults.get(key)}
    datasets = {key for key in changed if key.startswith(Table.DATASET) and key in there}  # the merge's part
    writes = {key: there.get(key) for key in changed - changed_here - datasets - {*defaults}}
    for act in sorted(defaults.keys() - changed_here):
        writes |= defaults[act]
    if is_real:
        writes |= _later_settings(our_rows, here, there, our_entries, entries)
    for user in (key.partition("/")[2] for key in list(writes) if key.startswith(Table.USER.key(""))):
        row, account = writes[Table.USER.key(user)], their_rows.row(Table.USER, user, Account)
        has_their_group = row and account and decode(row, type=Account).group == account.group
        subject = their_rows.raw(Table.SUBJECT).get(user)  # it says who chose that
        if has_their_group and subject not in (None, BLANK_SUBJECT):
            writes[Table.SUBJECT.key(user)] = subject
    for row in (here[key] for key in list(writes) if key.startswith(Table.DATASET.key(""))):
        former = decode(row, type=Dataset).former_key
        writes[former] = there.get(former, row)
    if is_real:
        writes = _unshared_by_removals(LedgerRows(merged), entries) | writes
    else:
        writes = {key: row for key, row in writes.items() if not key.startswith(Table.DATASET.key(""))}
    for digest in _tokens_in_force(our_rows, their_rows, issued):
        keys = (table.key(digest) for table in (Table.TOKEN, Table.JOIN, Table.ISSUED, Table.DEMOTED))
        writes |= {key: there[key] for key in keys if key in there}
    if not their_rows.raw(Table.SUSPENDED):  # its revocations are those that the tokens waited for
        writes |= dict.fromkeys(map(Table.SUSPENDED.key, our_rows.raw(Table.SUSPENDED)))
    return writes, sorted(changed & changed_here)


def _later_settings(
    ledger: LedgerRows,
    here: dict[str, bytes],
    there: dict[str, bytes],
    ours: list[Stored],
    theirs: list[Stored],
) -> dict[str, bytes | None]:
    """Of those that both changed, where all of our changes came with earlier merges."""
    terms, writes = dict(ledger.rows(Table.TERM, int)), dict[str, bytes | None]()
    own = {_key_of(each) for each in ours if each.sequence <= terms.get(each.term, 0)}
    our_times, their_times = _times_of(ours), _times_of(theirs)
    for key in (our_times.keys() & their_times.keys()) - own:
        later = [name for name, at in their_times[key].items() if at > our_times[key].get(name, -inf)]
        if later == [_WHOLE]:
            writes[key] = there.get(key)
        elif later and key in here and key in there:
            our, their = (decode(side[key], type=Account) for side in (here, there))
            writes[key] = encode(replace(our, **{name: getattr(their, name) for name in later}))
    return writes


def _times_of(entries: list[Stored]) -> dict[str, dict[str, float]]:
    """When each row, or each field of a user, was last changed. An origin's entry is of only part of one."""
    times: dict[str, dict[str, float]] = {}
    for entry in sorted(entries, key=lambda each: each.at):
        if (table := (_BY_SUBJECT | _OF_THE_POOL).get(entry.action)) not in (None, Table.ORIGINS):
            fields = fields_changed(entry.detail) if table is Table.USER else {_WHOLE}
            times.setdefault(_key_of(entry), {}).update(dict.fromkeys(fields, entry.at))
    return times


def _unshared_by_removals(merged: LedgerRows, theirs: list[Stored]) -> dict[str, bytes | None]:
    """A version that the old ledger never knew is kept, but its owner's last word was not to share it."""
    writes: dict[str, bytes | None] = {}
    for entry in (each for each in theirs if each.action == Act.DATA_REMOVE):
        dataset = merged.row(Table.DATASET, f"{entry.user}/{entry.subject}", Dataset)
        if dataset and dataset.group and dataset.at < entry.at:
            writes[dataset.key] = encode(dataset.unshared)
    return writes


def without_outdated_datasets(ours: list[Record], theirs: list[Record]) -> list[Record]:
    """Those that only the pool has replaced or removed. After a restore by 0.6.0, no number says so."""
    our_rows, their_rows = LedgerRows(ours), LedgerRows(theirs)
    outdated = set(map(_key_of, entries_lacking(their_rows, our_rows)))
    outdated -= set(map(_key_of, entries_lacking(our_rows, their_rows)))
    return [
        (key, row) for key, row in theirs if not (key in outdated and key.startswith(Table.DATASET.key("")))
    ]


def _default_taken(ours: LedgerRows, theirs: LedgerRows, mark: str) -> dict[str, bytes]:
    """Moves that mark to the upload that has it there."""
    old, new = (
        {name: each for name, each in side.rows(Table.INPUTS, Inputs) if getattr(each, mark)}
        for side in (ours, theirs)
    )
    if old.keys() == new.keys():
        return {}
    writes = {Table.INPUTS.key(name): encode(replace(each, **{mark: False})) for name, each in old.items()}
    for name, their in new.items():
        if not ((kept := ours.row(Table.INPUTS, name, Inputs)) and kept.whole):
            kept = replace(their, **dict.fromkeys(_DEFAULTS.values(), False))
            writes[Table.MERGED.key(f"{UPLOAD_COUNTER}/{their.number}")] = encode(True)
        writes[Table.INPUTS.key(name)] = encode(replace(kept, is_uncharged=False, **{mark: True}))
    return writes


def _key_of(entry: Stored) -> str:
    if entry.action in _DEFAULTS:
        return entry.action
    if entry.action in (Act.DATA_PUT, Act.DATA_REMOVE):
        return Table.DATASET.key(f"{entry.user}/{entry.subject}")
    if table := _BY_SUBJECT.get(entry.action):
        return table.key(entry.subject)
    return table.key(ONLY) if (table := _OF_THE_POOL.get(entry.action)) else ""


def _tokens_in_force(ours: LedgerRows, theirs: LedgerRows, issued: set[str]) -> Iterator[str]:
    """Not a server's, nor one that the pool would have revoked had it known of it."""
    since = set(dict(ours.rows(Table.REVOCATION, Revocation)).values())
    since -= set(dict(theirs.rows(Table.REVOCATION, Revocation)).values())
    revoked = {each.name for each in since if each.kind is Revoked.USER_TOKENS}
    if EVERYONE in revoked or ours.raw(Table.KEY_CHANGE) != theirs.raw(Table.KEY_CHANGE):
        return
    for digest, user in theirs.rows(Table.TOKEN, str):
        if id_of(digest) in issued and user not in revoked:
            yield digest
    for digest, row in theirs.raw(Table.JOIN).items():
        if id_of(digest) in issued and decode(row, type=JoinGrant).role is Role.HOST:
            yield digest
