"""What a rerun keeps of a job's inputs. One that is given again loses its old files, and no other does.

A host lays the shared bundle and then each excerpt, and one that `replaces` first removes all that has its
name. So it must lie below the other inputs that fill its folder. Where the record cannot show whose a file
is, the rerun is refused.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.broker.core.schema import Submission
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.rows import filled
from tidepool.model.spec import CACHES, CONTENTS, Excerpt, InputSource
from tidepool.model.views import RerunRequest

_SHARED = -1


class _Input(NamedTuple):
    position: int  # among the excerpts, or `_SHARED`
    source: InputSource
    is_sure: bool  # to fill the folder in question


def with_inputs_taken_out(old: Submission, request: RerunRequest) -> tuple[Submission, RerunRequest]:
    """The request that is returned has only the inputs that replace all that has their name."""
    old, rest = _without_folders(old, request), []
    old, sources = replace(old, sources=(*old.sources, *request.sources)), _by_bundle(request.sources)
    contents = [replace(each, replaces=True) for each in request.excerpts if each.lands_as == CONTENTS]
    old = _laid(old, [*(each for each in old.spec.excerpts if each not in contents), *contents])
    for new in (each for each in request.excerpts if each.lands_as != CONTENTS):
        if placed := _beside_others(old, new, _sources_of(new, sources)[0], request):
            old = placed
        else:
            rest.append(new)
    return old, replace(request, excerpts=tuple(rest))


def _without_folders(old: Submission, request: RerunRequest) -> Submission:
    """Laying a folder's new contents over the old would keep a file that has been deleted or renamed."""
    given = [each for each in request.sources if not each.is_one_name]
    if not given:
        return old
    if _has_unrecorded_inputs(old):
        raise TidepoolError(
            Code.CONFLICT,
            "This job has no record of which inputs came from that folder, as when an older client sent it. "
            "Name the mended files, or submit a new job.",
        )
    folders = [each for each in old.sources if not each.is_one_name]
    whole = {same.folder for new in given for same in (new, *_meant_by(new, folders, request))}
    # With what was given by name from them, unless another input's files would then come back.
    gone = [each for each in old.sources if each.folder in whole and not _hides_others(old, each, request)]
    kept = _without(old, gone)
    if all(each.excerpt for each in gone):
        return kept
    names = [each.names for each in kept.sources if not each.excerpt]
    if None in names:
        raise TidepoolError(
            Code.TOO_LARGE,
            "Its other inputs have too many names to be told from this folder's. Submit a new job.",
        )
    only = {name for each in names for name in each or ()}
    both = only & {name for each in gone if not each.excerpt for name in each.names or ()}
    both -= {each.encode() for each in CACHES}
    if both and not any(each.is_the_rest for each in old.sources):
        raise TidepoolError(
            Code.CONFLICT,
            f"Another input has {min(both).decode(errors='replace')[:200]!r} too, and the older client that "
            "sent them did not record which files are whose. Give both again, or submit a new job.",
        )
    spec = replace(kept.spec, inputs=old.spec.inputs if only else None, only_inputs=tuple(sorted(only)))
    return replace(kept, spec=spec)


def _hides_others(old: Submission, source: InputSource, request: RerunRequest) -> bool:
    for position, each in enumerate(old.spec.excerpts if source.is_one_name and source.names else ()):
        if each.replaces and _key(each) == source.excerpt:
            before = _laid(old, old.spec.excerpts[:position])
            below = _inputs_at(before, _plain(each.lands_as), source, request)
            return any(other.source.folder != source.folder for other in below)
    return False


def _beside_others(
    old: Submission, new: Excerpt, source: InputSource, request: RerunRequest
) -> Submission | None:
    """The job with `new` in the place of one input, or None if no other has a part in what it replaces."""
    name, is_a_folder, laid = _plain(new.lands_as), bool(source.names), old.spec.excerpts
    has_a_twin = sum(each.lands_as == new.lands_as for each in request.excerpts) > 1
    if source.names == () and not has_a_twin:
        return None
    inputs = [each for each in _inputs_at(old, name, source, request) if each.is_sure or is_a_folder]
    if is_a_folder and not request.lacks_nothing and any(each.source.may_be_several for each in inputs):
        raise TidepoolError(
            Code.CONFLICT,
            f"The job has files in {name[:200]!r} that this folder lacks, and the older client that sent "
            "them did not record whether they were another input's. Submit a new job.",
            Subcode.SOURCES_UNKNOWN,
        )
    mine = _meant_by(source, [each.source for each in inputs], request)
    given = set(request.sources) if is_a_folder else set()
    is_joined = has_a_twin or any(each.source in given and each.source not in mine for each in inputs)
    if not (mine or is_joined) and len(sure := {each.source for each in inputs if each.is_sure}) == 1:
        mine = list(sure)
    own, others = ([each for each in inputs if (each.source in mine) is side] for side in (True, False))
    if not is_joined and (not others or len(inputs) == 1):
        return None
    parts = [each for each in own if not _lies_within(laid, each.position, name, request)]  # of a larger one
    is_unclear = not own and not (is_a_folder and all(each.source in given for each in others))
    if is_unclear or any(part.position >= other.position for part in parts for other in others):
        raise TidepoolError(
            Code.CONFLICT,
            f"Several inputs fill {name[:200]!r} together, so a rerun cannot tell what to replace. "
            "Give one of them as the job was given it.",
        )
    whole = [each for each in own if each not in parts]
    if covered := [each.position for each in own if each in parts or laid[each.position].replaces]:
        laid = (*laid[: max(covered) + 1], replace(new, replaces=True), *laid[max(covered) + 1 :])
    # On top in any case, where a host finds a file that another input has too.
    on_top = replace(new, replaces=False)
    old = _laid(old, [*(each for each in laid if each != on_top), on_top])
    return _without(old, [each.source for each in whole if each.source != source])


def _inputs_at(old: Submission, name: str, given: InputSource, request: RerunRequest) -> list[_Input]:
    """Those that may have put something there, since it was last replaced."""
    top, sources, home = name.partition("/")[0].encode(), _by_bundle(old.sources), given.folder or None

    def by_names(position: int, those: Iterable[InputSource]) -> list[_Input]:
        return [
            _Input(position, each, each.names is not None and top in each.names)
            for each in those
            if each.names is None or top in each.names or (not each.is_one_name and each.folder == home)
        ]

    shared = [each for each in old.sources if not each.excerpt] or [InputSource(is_one_name=True)]
    found = by_names(_SHARED, shared) if old.spec.inputs else []
    for position, excerpt in enumerate(old.spec.excerpts):
        landings, own = _landings(excerpt, request), _sources_of(excerpt, sources)
        if excerpt.lands_as == CONTENTS:
            found += by_names(position, own)
        elif any(_is_within(name, each) for each in landings):
            found = found * (not excerpt.replaces) + [_Input(position, each, True) for each in own]
        elif not excerpt.replaces and any(_is_within(each, name) for each in landings):
            found += [_Input(position, each, True) for each in own]
    return found


def _lies_within(laid: tuple[Excerpt, ...], position: int, name: str, request: RerunRequest) -> bool:
    return position != _SHARED and any(_is_within(each, name) for each in _landings(laid[position], request))


def _landings(excerpt: Excerpt, request: RerunRequest) -> set[str]:
    return {_plain(each) for each in _spellings(excerpt.lands_as, request)}


def _plain(name: str) -> str:
    return "/".join(each for each in name.split("/") if each not in ("", ".")) or CONTENTS


def _is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")


def _without(old: Submission, gone: list[InputSource]) -> Submission:
    kept = tuple(each for each in old.sources if each not in gone)
    bundles = {each.excerpt for each in gone} - {each.excerpt for each in kept}
    return replace(
        _laid(old, [each for each in old.spec.excerpts if _key(each) not in bundles]), sources=kept
    )


def _laid(old: Submission, excerpts: Iterable[Excerpt]) -> Submission:
    return replace(old, spec=replace(old.spec, excerpts=tuple(excerpts)))


def _key(excerpt: Excerpt) -> str:
    return excerpt.bundle.digest if excerpt.bundle else f"{excerpt.job}/{excerpt.path} as {excerpt.name}"


def _by_bundle(sources: Iterable[InputSource]) -> dict[str | None, list[InputSource]]:
    by_bundle = defaultdict[str | None, list[InputSource]](list)
    for each in sources:
        by_bundle[each.excerpt].append(each)
    return by_bundle


def _sources_of(excerpt: Excerpt, sources: dict[str | None, list[InputSource]]) -> list[InputSource]:
    return sources.get(_key(excerpt)) or [InputSource(excerpt=_key(excerpt), is_one_name=True)]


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
