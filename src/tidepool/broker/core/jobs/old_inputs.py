"""Takes out of a rerun what came from the folders whose contents it is given again."""

from collections import Counter

from msgspec.structs import replace

from tidepool.broker.core.schema import Submission
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.rows import filled
from tidepool.model.spec import CONTENTS, Excerpt, InputSource
from tidepool.model.views import RerunRequest


def without_folders(old: Submission, request: RerunRequest) -> Submission:
    """Laying the new contents over the old would keep a file that has been deleted or renamed."""
    if _has_unrecorded_inputs(old) and any(not each.is_one_name for each in request.sources):
        raise TidepoolError(
            Code.CONFLICT,
            "This job has no record of which inputs came from that folder, as when an older client sent it. "
            "Name the mended files, or submit a new job.",
        )
    folders = [each for each in old.sources if not each.is_one_name]
    given = (each for each in request.sources if not each.is_one_name)
    whole = {same.folder for new in given for same in _meant_by(new, folders, request)}
    gone = [each for each in old.sources if each.folder in whole]  # with what was given by name from them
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
    return replace(old, spec=spec, sources=kept)


def with_merged_folders(old: Submission, request: RerunRequest) -> tuple[Submission, RerunRequest]:
    """A folder that several inputs fill loses only what came from the one that is given again.

    Returns the request without such inputs, since each of the rest replaces all that has its name.
    """
    merged = {name for each in old.sources if each.is_a_merge for name in each.names or ()}
    given, own = (Counter(each.lands_as for each in them.excerpts) for them in (request, old.spec))
    shared = {name for name in given if name.encode() in merged or max(given[name], own[name]) > 1}
    kept, added = list(old.spec.excerpts), []
    for new in (each for each in request.excerpts if each.lands_as in shared - {CONTENTS}):
        rivals = {
            source: each
            for each in kept
            if each.lands_as == new.lands_as
            for source in _sources_of(each, old.sources)
        }
        sources = _sources_of(new, request.sources)
        same = (rivals[source] for each in sources for source in _meant_by(each, list(rivals), request))
        if not (replaced := next(same, None)):
            raise TidepoolError(
                Code.CONFLICT,
                f"Several inputs fill {new.lands_as[:200]!r} together, so a rerun cannot tell what to "
                "replace. Give one of them as the job was given it.",
            )
        kept.remove(replaced)
        added.append(replace(new, replaces=False))
    rest = tuple(each for each in request.excerpts if replace(each, replaces=False) not in added)
    spec = replace(old.spec, excerpts=(*kept, *added))
    return replace(old, spec=spec), replace(request, excerpts=rest)


def _sources_of(excerpt: Excerpt, sources: tuple[InputSource, ...]) -> list[InputSource]:
    return [each for each in sources if excerpt.bundle and each.excerpt == excerpt.bundle.digest]


def _has_unrecorded_inputs(old: Submission) -> bool:
    """Shared ones, or the contents of a row's own folder."""
    recorded = {each.excerpt for each in old.sources}
    folders = {each.bundle.digest for each in old.spec.excerpts if each.bundle and each.lands_as == CONTENTS}
    return bool(old.spec.inputs and None not in recorded) or not folders <= recorded


def _meant_by(new: InputSource, old: list[InputSource], request: RerunRequest) -> list[InputSource]:
    """Those from the very same folder. Only if there are none, as after a move, those spelt alike."""
    same = [each for each in old if _spellings(each.folder, request) & _spellings(new.folder, request)]
    return same or [each for each in old if _spellings(each.given, request) & _spellings(new.given, request)]


def _spellings(path: str, request: RerunRequest) -> set[str]:
    return {path, filled(path, request.row) if request.row else path} - {""}
