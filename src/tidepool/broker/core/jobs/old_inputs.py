"""Takes out of a rerun what came from the folders whose contents it is given again."""

from collections import Counter

from msgspec.structs import replace

from tidepool.broker.core.schema import Submission
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.rows import filled
from tidepool.model.spec import CONTENTS, InputSource, JobSpec
from tidepool.model.views import RerunRequest


def without_folders(old: Submission, request: RerunRequest) -> Submission:
    """Laying the new contents over the old would keep a file that has been deleted or renamed."""
    if _has_unrecorded_inputs(old) and any(not each.is_one_name for each in request.sources):
        raise TidepoolError(
            Code.CONFLICT,
            "This job has no record of which inputs came from that folder, as when an older client sent it. "
            "Name the mended files, or submit a new job.",
        )
    gone = [each for each in old.sources if _is_given(each, request)]
    whole = {each.folder for each in gone if not each.is_one_name}
    gone = [each for each in gone if each.folder in whole]  # or what one had replaced would come back
    kept = tuple(each for each in old.sources if each not in gone)
    bundles = {each.excerpt for each in gone} - {each.excerpt for each in kept}
    excerpts = (each for each in old.spec.excerpts if not (each.bundle and each.bundle.digest in bundles))
    spec = replace(old.spec, excerpts=tuple(excerpts))
    if any(not each.excerpt for each in gone):
        names = [each.names for each in kept if not (each.excerpt or each.is_a_merge)]
        if None in names:
            raise TidepoolError(
                Code.TOO_LARGE,
                "Its other inputs have too many names to be told from this folder's. Submit a new job.",
            )
        only = tuple(sorted({name for each in names for name in each or ()}))
        spec = replace(spec, inputs=spec.inputs if only else None, only_inputs=only)
    _require_apart(old, request, gone, spec)
    return replace(old, spec=spec, sources=kept)


def _require_apart(old: Submission, request: RerunRequest, gone: list[InputSource], left: JobSpec) -> None:
    """In a folder that several sources have filled, nothing says which file came from which."""
    merged = {name for each in old.sources if each.is_a_merge for name in each.names or ()}
    if left.only_inputs or not left.inputs:
        merged &= set(left.only_inputs)
    mixed = {n for each in gone if not each.excerpt for n in merged if each.names is None or n in each.names}
    given = Counter(each.lands_as.encode() for each in request.excerpts if each.lands_as != CONTENTS)
    own = Counter(each.lands_as.encode() for each in left.excerpts if not each.replaces)
    mixed |= {name for name, count in given.items() if name in merged or max(count, own[name]) > 1}
    if mixed:
        raise TidepoolError(
            Code.CONFLICT,
            f"Several inputs fill {min(mixed).decode(errors='replace')[:200]!r} together, so a rerun cannot "
            "tell what to replace. Submit a new job.",
        )


def _has_unrecorded_inputs(old: Submission) -> bool:
    """Shared ones, or the contents of a row's own folder."""
    recorded = {each.excerpt for each in old.sources}
    folders = {each.bundle.digest for each in old.spec.excerpts if each.bundle and each.lands_as == CONTENTS}
    return bool(old.spec.inputs and None not in recorded) or not folders <= recorded


def _is_given(old: InputSource, request: RerunRequest) -> bool:
    def spellings(source: InputSource) -> set[str]:
        plain = {source.folder, source.given} - {""}
        return plain | {filled(each, request.row) for each in plain if request.row}

    return any(spellings(old) & spellings(each) for each in request.sources if not each.is_one_name)
