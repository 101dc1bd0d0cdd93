"""Uploads that stay in the pool under a name, for their owner and perhaps her group.

A job's bundle says which dataset it was named as. One that is replaced or removed stays as a former dataset
for as long as the pool has its files, so that those stay bound. See journal/dataset-bindings.md.
"""

from collections import defaultdict
from collections.abc import Callable
from math import inf

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.groups import Groups
from tidepool.broker.core.accounts.storage import UPLOAD_COUNTER, Storage
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.campuses import narrowed, require_known
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import Account, Dataset, LedgerRows, Submission, Table
from tidepool.broker.core.settings import Clock
from tidepool.model import limits
from tidepool.model.access import Act
from tidepool.model.campuses import Campuses, allows
from tidepool.model.data import (
    MAX_DATASETS,
    PUTS_AT_ONCE,
    SECONDS_A_PUT,
    DatasetList,
    DatasetRequest,
    DatasetView,
)
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.ids import Digest, GroupName, UserName
from tidepool.model.revocations import Revoked
from tidepool.model.spec import Bundle

MAX_FORMER_NAMES = 16  # of one upload. A job that gives an earlier one is refused.


class Datasets:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        audit: Audit,
        accounts: Accounts,
        groups: Groups,
        directory: Directory,
        storage: Storage,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._accounts = accounts
        self._groups = groups
        self._directory = directory
        self._storage = storage
        self._clock = clock
        self._of_user: defaultdict[UserName, dict[str, Dataset]] = defaultdict(dict)
        self._of_group: defaultdict[GroupName, dict[str, Dataset]] = defaultdict(dict)  # by their keys
        self._of_bundle: defaultdict[Digest, dict[str, Dataset]] = defaultdict(dict)  # likewise
        self._rested_at: dict[UserName, float] = {}  # when each may again make `PUTS_AT_ONCE`
        self._former: dict[tuple[UserName, Digest], dict[str, Dataset]] = {}  # by their names
        for _, dataset in ledger.rows(Table.DATASET, Dataset):
            self._enter(dataset)
        for _, each in ledger.rows(Table.FORMER_DATASET, Dataset):
            self._former.setdefault((each.owner, each.bundle.digest), {})[each.name] = each
        storage.on_drop = self._drop_former

    def put(self, account: Account, name: str, request: DatasetRequest) -> DatasetView:
        """`account` has only the rights of the token in hand."""
        user, bundle = account.name, Bundle(request.bundle.digest, request.bundle.size)
        campuses = request.campuses
        try:
            group = self._checked_group(account, name, request)
            if request.bundle.dataset and not campuses:  # a copy
                campuses = _bound_by(self._meant_by(user, request.bundle), ())
            rested_at = max(self._rested_at.get(user, -inf), self._clock.now) + SECONDS_A_PUT
            if rested_at > self._clock.now + PUTS_AT_ONCE * SECONDS_A_PUT:
                raise TidepoolError(
                    Code.OVERLOADED, f"After {PUTS_AT_ONCE:,} datasets, you can put only one a minute."
                )
            self._storage.require_inputs(user, bundle)
            self._storage.charge_again(user, [bundle])
        except TidepoolError:
            self._storage.settle_uploads(user, [bundle])
            raise
        self._rested_at[user] = rested_at
        self._outbox.boundary()
        number, old = self._outbox.issue(UPLOAD_COUNTER), self._of_user[user].get(name)
        campuses = campuses or (old.campuses if old else ())
        new = Dataset(number, user, name, bundle, self._clock.wall, group, campuses)
        if old:
            self._retire(old)
        if same := self._former.get((user, bundle.digest), {}).get(name):
            new = replace(new, former_group=same.former_group if same.group in ("", group) else same.group)
        self._enter(new)
        self._outbox.put(new.key, new)
        self._audit.record(Act.DATA_PUT, name, group and f"for the group {group}", user)
        if (old and old.group not in ("", group)) or campuses not in ((), old and old.campuses):
            self._log_tightening(new)
        if old:
            self._storage.let_go(user, old.bundle)
        return self._view(new)

    def remove(self, user: UserName, name: str) -> DatasetView:
        """Jobs that were given it keep it, and its owner is charged until they are removed."""
        view = self._view(dataset := self._named(user, name))
        if dataset.owner != user:
            raise TidepoolError(Code.FORBIDDEN, f"Only its owner, {dataset.owner}, can remove {name}.")
        self._outbox.boundary()
        self._retire(dataset)
        self._outbox.delete(dataset.key)
        self._audit.record(Act.DATA_REMOVE, name, user=user)
        if dataset.group:
            self._log_tightening(replace(dataset, group=""))
        self._storage.let_go(user, dataset.bundle)
        return view

    def tighten_again(self, revoked: str) -> None:
        """From the revocation of a dataset's wider campuses or its group, which the ledger has lost."""
        later = msgspec.json.decode(revoked, type=Dataset)
        for old in list(self._of_user[later.owner].values()):
            if old.precedes(later):
                self._amend(old, old.tightened(later))

    def unshare(self, is_outsider: Callable[[UserName, GroupName], bool]) -> None:
        for old in [each for group, own in self._of_group.items() if group for each in own.values()]:
            if is_outsider(old.owner, old.group):
                self._amend(old, old.unshared)
                self._log_tightening(old.unshared)

    def _amend(self, old: Dataset, new: Dataset) -> None:
        self._outbox.boundary()
        self._forget(old)
        self._enter(new)
        self._outbox.put(new.key, new)
        self._storage.let_go(old.owner, old.bundle)

    def _log_tightening(self, dataset: Dataset) -> None:
        self._outbox.log_revocation(Revoked.USER_TOKENS, msgspec.json.encode(dataset).decode())

    def get(self, user: UserName, name: str) -> DatasetView:
        return self._view(self._named(user, name))

    def visible_to(self, account: Account) -> DatasetList:
        """An administrator sees that the others exist, too."""
        user = account.name
        if account.admin:
            seen = [each for own in self._of_user.values() for each in own.values()]
        else:
            seen = [*self._of_user[user].values(), *self._of_colleagues(user)]
        return DatasetList(tuple(map(self._view, sorted(seen, key=lambda each: (each.name, each.owner)))))

    def lent_to(self, submission: Submission) -> Submission:
        """With the owners of the datasets that it reads, and bound to their campuses.

        A rerun comes with the `lenders` of its earlier run.
        """
        user, campuses, lenders = submission.user, submission.spec.campuses, {}
        for bundle in submission.spec.uploads:
            lender = submission.lenders.get(bundle.digest)
            meant = self._meant_by(user, bundle, lender)
            if bundle.dataset and not (meant or submission.rerun_of):
                name = bundle.dataset.partition("/")[2][:80]
                raise TidepoolError(
                    Code.INVALID,
                    f"The dataset {name} has been replaced or removed, or is not shared with you.",
                    Subcode.INPUTS_GONE,
                )
            if meant and not (meant := [each for each in meant if self._may_read(user, each)]):
                raise TidepoolError(Code.FORBIDDEN, "It reads a dataset of a group that you are not in.")
            campuses = _bound_by(meant, campuses)
            if (owner := meant[0].owner if meant else lender or user) != user:
                lenders[bundle.digest] = owner
        return replace(submission, spec=replace(submission.spec, campuses=campuses), lenders=lenders)

    def _meant_by(self, user: UserName, bundle: Bundle, lender: UserName | None = None) -> list[Dataset]:
        """One that does not say, as from a client of 0.6.0, may be any of one owner's with those files."""
        digest = bundle.digest
        if bundle.dataset:
            owner, _, name = bundle.dataset.partition("/")
            present = self._of_bundle.get(digest, {}).get(Table.DATASET.key(bundle.dataset))
            found = present or self._former.get((owner, digest), {}).get(name)
            return [found] if found and self._is_known_to(user, found) else []
        if lender:
            return self._with_files(user, lender, digest)
        if self._storage.has_inputs(user, bundle):
            return [] if bundle.dataset == "" else self._with_files(user, user, digest)
        owners = {each.owner for each in self._of_bundle.get(digest, {}).values()}
        owners.update(self._storage.lenders_of(user, digest))
        for owner in sorted(owners):
            if known := [
                each for each in self._with_files(user, owner, digest) if self._is_known_to(user, each)
            ]:
                return known
        return []

    def _with_files(self, user: UserName, owner: UserName, digest: Digest) -> list[Dataset]:
        """Present ones, or else former ones. Those that she may not read come only if there are no others."""
        present = [each for each in self._of_bundle.get(digest, {}).values() if each.owner == owner]
        former = list(self._former.get((owner, digest), {}).values())
        readable = ([each for each in rows if self._may_read(user, each)] for rows in (present, former))
        return next(filter(None, readable), present + former)

    def _is_known_to(self, user: UserName, dataset: Dataset) -> bool:
        is_present = self._of_user[dataset.owner].get(dataset.name) is dataset
        is_shared = is_present and dataset.group and dataset.group == self._accounts.get(user).group
        was_given = dataset.owner in self._storage.lenders_of(user, dataset.bundle.digest)
        return bool(dataset.owner == user or is_shared or was_given)

    def _may_read(self, user: UserName, known: Dataset) -> bool:
        """What her jobs were given stays hers to read, until she leaves its group."""
        group = self._accounts.get(user).group
        return known.owner == user or (group != "" and group in (known.group, known.former_group))

    def _named(self, user: UserName, name: str) -> Dataset:
        """Her own goes before a colleague's."""
        shared = (each for each in self._of_colleagues(user) if each.name == name)
        if dataset := self._of_user[user].get(name) or next(shared, None):
            return dataset
        raise TidepoolError(
            Code.NOT_FOUND,
            f"Neither you nor your group has a dataset {name}. `tidepool data list` shows them.",
        )

    def _of_colleagues(self, user: UserName) -> list[Dataset]:
        group = self._accounts.get(user).group
        return [each for each in self._of_group[group].values() if each.owner != user] if group else []

    def _checked_group(self, account: Account, name: str, request: DatasetRequest) -> GroupName:
        user = account.name
        limits.check_name("name of a dataset", name)
        limits.check_range("the number of campuses", len(request.campuses), 0, limits.MAX_CAMPUSES)
        require_known(request.campuses, self._directory)
        if name not in self._of_user[user]:
            limits.check_range("the number of your datasets", len(self._of_user[user]) + 1, 1, MAX_DATASETS)
        if not request.group:
            return ""
        group = self._groups.named(request.group)
        if group != account.group and not account.admin:
            yours = f"Yours is {account.group}." if account.group else "You are in none."
            raise TidepoolError(Code.FORBIDDEN, f"You can share data only with your own group. {yours}")
        if all(each.name != group for each in self._groups.views()):
            raise TidepoolError(Code.NOT_FOUND, f"There is no group {group}. `tidepool groups` shows them.")
        for each in self._of_group[group].values():
            if each.name == name and each.owner != user:
                raise TidepoolError(
                    Code.CONFLICT, f"{each.owner} already shares a dataset {name} with {group}. Rename yours."
                )
        return group

    def _view(self, of: Dataset) -> DatasetView:
        is_lost = not self._storage.has_inputs(of.owner, of.bundle)
        bundle = replace(of.bundle, dataset=of.full_name)
        return DatasetView(of.name, of.owner, bundle, of.group, of.campuses, of.at, is_lost)

    def _enter(self, dataset: Dataset) -> None:
        self._of_user[dataset.owner][dataset.name] = dataset
        self._of_group[dataset.group][dataset.key] = dataset
        self._of_bundle[dataset.bundle.digest][dataset.key] = dataset
        self._storage.refer(dataset.owner, dataset.bundle)

    def _drop_former(self, owner: UserName, digest: Digest) -> None:
        for each in self._former.pop((owner, digest), {}).values():
            self._outbox.delete(each.former_key)

    def _retire(self, dataset: Dataset) -> None:
        if self._storage.inputs_number(dataset.owner, dataset.bundle.digest) is not None:
            former = self._former.setdefault((dataset.owner, dataset.bundle.digest), {})
            former[dataset.name] = dataset
            self._outbox.put(dataset.former_key, dataset)
            if len(former) > MAX_FORMER_NAMES:
                oldest = min(former.values(), key=lambda each: (each is dataset, each.number))
                self._outbox.delete(former.pop(oldest.name).former_key)
        self._forget(dataset)

    def _forget(self, dataset: Dataset) -> None:
        del self._of_user[dataset.owner][dataset.name]
        del self._of_group[dataset.group][dataset.key]
        del self._of_bundle[dataset.bundle.digest][dataset.key]
        if not self._of_bundle[dataset.bundle.digest]:
            del self._of_bundle[dataset.bundle.digest]


def _bound_by(meant: list[Dataset], campuses: Campuses) -> Campuses:
    """If it could be any of several, the job's own `campuses` may say which."""
    bindings = (each.campuses for each in meant if each.campuses)
    if campuses and any(all(allows(each, campus) for campus in campuses) for each in bindings):
        return campuses
    for each in meant:
        campuses = narrowed(campuses, each.campuses, f"The dataset {each.name}")
    return campuses
