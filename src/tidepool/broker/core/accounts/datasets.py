"""Uploads that stay in the pool under a name, for their owner and perhaps her group."""

from collections import defaultdict

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.groups import Groups
from tidepool.broker.core.accounts.storage import UPLOAD_COUNTER, Storage
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.campuses import narrowed, require_known
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import Dataset, LedgerRows, Submission, Table
from tidepool.broker.core.settings import Clock
from tidepool.model import limits
from tidepool.model.access import Act
from tidepool.model.data import MAX_DATASETS, DatasetList, DatasetRequest, DatasetView
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, GroupName, UserName
from tidepool.model.spec import Bundle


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
        for _, dataset in ledger.rows(Table.DATASET, Dataset):
            self._enter(dataset)

    def put(self, user: UserName, name: str, request: DatasetRequest) -> DatasetView:
        bundle = Bundle(request.bundle.digest, request.bundle.size)
        try:
            group = self._checked_group(user, name, request)
            self._storage.require_inputs(user, bundle)
            self._storage.charge_again(user, [bundle])
        except TidepoolError:
            self._storage.settle_uploads(user, [bundle])
            raise
        self._outbox.boundary()
        number, old = self._outbox.issue(UPLOAD_COUNTER), self._of_user[user].get(name)
        new = Dataset(number, user, name, bundle, self._clock.wall, group, request.campuses)
        if old:
            self._forget(old)
        self._enter(new)
        self._outbox.put(new.key, new)
        self._audit.record(Act.DATA_PUT, name, group and f"for the group {group}", user)
        if old:
            self._storage.let_go(user, old.bundle)
        return self._view(new)

    def remove(self, user: UserName, name: str) -> DatasetView:
        """Jobs that were given it keep it, and its owner is charged until they are removed."""
        view = self._view(dataset := self._named(user, name))
        if dataset.owner != user:
            raise TidepoolError(Code.FORBIDDEN, f"Only its owner, {dataset.owner}, can remove {name}.")
        self._outbox.boundary()
        self._forget(dataset)
        self._outbox.delete(dataset.key)
        self._audit.record(Act.DATA_REMOVE, name, user=user)
        self._storage.let_go(user, dataset.bundle)
        return view

    def get(self, user: UserName, name: str) -> DatasetView:
        return self._view(self._named(user, name))

    def visible_to(self, user: UserName) -> DatasetList:
        """An administrator sees that the others exist, too."""
        if self._accounts.get(user).admin:
            seen = [each for own in self._of_user.values() for each in own.values()]
        else:
            seen = [*self._of_user[user].values(), *self._of_colleagues(user)]
        return DatasetList(tuple(map(self._view, sorted(seen, key=lambda each: (each.name, each.owner)))))

    def lent_to(self, submission: Submission) -> Submission:
        """With the owners of the datasets that it reads, and bound to their campuses."""
        user, campuses, lenders = submission.user, submission.spec.campuses, {}
        for bundle in submission.spec.uploads if self._of_bundle else ():
            group = self._accounts.get(user).group
            for each in self._of_bundle.get(bundle.digest, {}).values():
                if each.owner == user or (group and each.group == group):
                    campuses = narrowed(campuses, each.campuses, f"The dataset {each.name}")
                    if not self._storage.has_inputs(user, bundle) or each.owner == user:
                        lenders[bundle.digest] = each.owner
        lenders = {digest: owner for digest, owner in lenders.items() if owner != user}
        return replace(submission, spec=replace(submission.spec, campuses=campuses), lenders=lenders)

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

    def _checked_group(self, user: UserName, name: str, request: DatasetRequest) -> GroupName:
        limits.check_name("name of a dataset", name)
        limits.check_range("the number of campuses", len(request.campuses), 0, limits.MAX_CAMPUSES)
        require_known(request.campuses, self._directory)
        if name not in self._of_user[user]:
            limits.check_range("the number of your datasets", len(self._of_user[user]) + 1, 1, MAX_DATASETS)
        if not request.group:
            return ""
        account, group = self._accounts.get(user), self._groups.named(request.group)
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
        return DatasetView(of.name, of.owner, of.bundle, of.group, of.campuses, of.at, is_lost)

    def _enter(self, dataset: Dataset) -> None:
        self._of_user[dataset.owner][dataset.name] = dataset
        self._of_group[dataset.group][dataset.key] = dataset
        self._of_bundle[dataset.bundle.digest][dataset.key] = dataset
        self._storage.refer(dataset.owner, dataset.bundle)

    def _forget(self, dataset: Dataset) -> None:
        del self._of_user[dataset.owner][dataset.name]
        del self._of_group[dataset.group][dataset.key]
        del self._of_bundle[dataset.bundle.digest][dataset.key]
        if not self._of_bundle[dataset.bundle.digest]:
            del self._of_bundle[dataset.bundle.digest]
