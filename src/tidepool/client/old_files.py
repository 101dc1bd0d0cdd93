"""Whether a rerun would drop files, for a job whose client did not record which input gave them."""

import posixpath
from collections import defaultdict
from collections.abc import Iterable

from tidepool.client.fetching import source_of
from tidepool.client.transport import Transport
from tidepool.files.bundle import read_index
from tidepool.model.spec import CONTENTS, Bundle, Excerpt


def lack_nothing(transport: Transport, given: Iterable[Excerpt], shared: Bundle) -> bool:
    """Whether each, in every row, has all the paths that the `shared` inputs have below its name."""

    def paths_in(bundle: Bundle) -> list[bytes]:
        return [each.path for each in read_index(bundle, source_of(transport, bundle))]

    old = paths_in(shared)
    for excerpt in given:
        name = posixpath.normpath(excerpt.lands_as).encode() + b"/"
        wanted = {path.removeprefix(name) for path in old if path.startswith(name)}
        if wanted and excerpt.bundle and excerpt.lands_as != CONTENTS:
            rows = defaultdict[bytes, set[bytes]](set)
            for row, _, path in (each.partition(b"/") for each in paths_in(excerpt.bundle)):
                rows[row].add(path)
            if not all(wanted <= paths for paths in rows.values()):
                return False
    return True
