"""Data that stays in the pool under a name."""

from collections.abc import Callable, Iterable
from pathlib import Path

from tidepool.client.calls import Caller
from tidepool.client.inputs import dataset_named
from tidepool.client.progress import Progress, ignore
from tidepool.model import routes
from tidepool.model.data import POOL_PREFIX, DatasetRequest, DatasetView
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import CampusName, GroupName
from tidepool.model.limits import check_name, group_name
from tidepool.model.routes import Nothing
from tidepool.model.spec import Bundle


class Datasets:
    def __init__(self, call: Caller, upload: Callable[..., Bundle]) -> None:
        self._call, self._upload = call, upload

    def put(
        self,
        name: str,
        source: Path | str,
        *,
        group: GroupName | None = None,
        campuses: Iterable[CampusName] = (),
        progress: Progress = ignore,
    ) -> DatasetView:
        """Keep a file, a folder or what an address holds, in place of any dataset of yours of that name.

        Jobs name it as `pool:NAME` in `data`, and so may those of `group`. They are bound to `campuses`,
        which are by default those of a dataset that is copied, or else of the one that is replaced.
        """
        name, group = _checked(name), "" if group is None else group_name(group)
        campuses = (campuses,) if isinstance(campuses, str) else tuple(campuses)
        if not campuses and (original := dataset_named(source)):
            campuses = self.get(original).campuses
        request = DatasetRequest(self._upload(source, progress=progress), group, campuses)
        return self._call(routes.PUT_DATASET, request, name)

    def get(self, name: str) -> DatasetView:
        return self._call(routes.DATASET, Nothing(), _checked(name))

    def list(self) -> tuple[DatasetView, ...]:
        """Yours and your group's. An administrator gets everyone's."""
        return self._call(routes.DATASETS, Nothing()).datasets

    def remove(self, name: str) -> DatasetView:
        """Jobs that were given it keep it, and it counts towards your quota until they are removed."""
        return self._call(routes.REMOVE_DATASET, Nothing(), _checked(name))


def bundle_of(call: Caller, name: str) -> Bundle:
    if (view := call(routes.DATASET, Nothing(), _checked(name))).is_lost:
        raise TidepoolError(
            Code.CONFLICT, f"{name} was lost with the brokers' disks. {view.owner} can `data put` it again."
        )
    return view.bundle


def _checked(name: str) -> str:
    check_name("name of a dataset", name := name.removeprefix(POOL_PREFIX))
    return name
