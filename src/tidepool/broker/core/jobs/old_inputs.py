"""Takes out of a rerun what came from the folders whose contents it is given again."""

from msgspec.structs import replace

from tidepool.broker.core.schema import Submission
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.rows import filled
from tidepool.model.spec import InputSource
from tidepool.model.views import RerunRequest


def without_folders(old: Submission, request: RerunRequest) -> Submission:
    """Laying the new contents over the old would keep a file that has been deleted or renamed."""
    is_unrecorded = old.spec.inputs and all(each.excerpt for each in old.sources)
    if is_unrecorded and any(not each.is_one_name for each in request.sources):
        raise TidepoolError(
            Code.CONFLICT,
            "An older client submitted this job, so the pool cannot tell which inputs came from that folder. "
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
        names = [each.names for each in kept if not each.excerpt]
        if None in names:
            raise TidepoolError(
                Code.TOO_LARGE,
                "Its other inputs have too many names to be told from this folder's. Submit a new job.",
            )
        only = tuple(sorted({name for each in names for name in each or ()}))
        spec = replace(spec, inputs=spec.inputs if only else None, only_inputs=only)
    return replace(old, spec=spec, sources=kept)


def _is_given(old: InputSource, request: RerunRequest) -> bool:
    def spellings(source: InputSource) -> set[str]:
        plain = {source.folder, source.given} - {""}
        return plain | {filled(each, request.row) for each in plain if request.row}

    return any(spellings(old) & spellings(each) for each in request.sources if not each.is_one_name)
