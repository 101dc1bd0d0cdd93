"""Opens and finishes uploads of inputs, and finds what each shares with its owner's others."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.broker.core.schema import Fetched
from tidepool.broker.vault.contents import Contents
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.questions import Answer, Brokers, FinishInputs, OpenInputs, Question
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.sharing import LEAST_BYTES
from tidepool.files.bundle import BundleManifest, excess_of, parse_manifest, require_paid_for
from tidepool.files.wire import LARGE_BLOB_BYTES
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Digest, UserName
from tidepool.model.spec import Bundle


class Offered(NamedTuple):
    namespace: Namespace
    brokers: Brokers
    wanted: tuple[Digest, ...]


class Uploads:
    def __init__(
        self, replicas: Replicas, contents: Contents, ask: Callable[[Question], Awaitable[Answer]]
    ) -> None:
        self._replicas, self._contents, self._ask = replicas, contents, ask

    async def offer(
        self,
        token: str,
        as_user: UserName | None,
        digest: Digest,
        blob: bytes,
        fetched: Fetched | None = None,
    ) -> Offered:
        """The upload is finished once nothing is wanted."""
        manifest = await self._replicas.off_loop(offered_manifest, digest, blob)
        bundle = Bundle(digest, manifest.size)
        opening = OpenInputs(token, bundle, as_user, excess_of(bundle, blob), wants_bases=True)
        if (answer := await self._ask(opening)).grant is None:
            shared, base = await self._best_base(answer, manifest.parts)
            shared -= len(blob)  # or near copies, each with its own manifest, would cost nothing
            answer = await self._ask(replace(opening, wants_bases=False, base=base, shared=shared))
        assert answer.grant
        namespace = answer.grant.namespace
        if not (wanted := await self.lacking(namespace, answer.brokers, digest, blob, manifest)):
            await self._ask(FinishInputs(namespace, fetched))
        return Offered(namespace, answer.brokers, wanted)

    async def keep(self, offered: Offered, digest: Digest, blob: bytes) -> None:
        """A part that this broker has made itself."""
        await self._replicas.write(Write(offered.namespace, {digest: blob}), offered.brokers)

    async def lacking(
        self, namespace: Namespace, brokers: Brokers, digest: Digest, blob: bytes, manifest: BundleManifest
    ) -> tuple[Digest, ...]:
        """Stores the manifest of any bundle, and gives the parts that a majority has yet to get."""
        sizes = manifest.parts
        lacking = await self._replicas.not_on_majority(namespace, [digest, *sizes], brokers)
        if (size := sum(sizes.get(part, 0) for part in lacking)) > LARGE_BLOB_BYTES:
            await self._replicas.require_room(namespace, size, brokers)  # before any of it is sent
        if digest in lacking:
            await self._replicas.write(Write(namespace, {digest: blob}), brokers)
        return tuple(part for part in lacking if part != digest)

    async def _best_base(self, candidates: Answer, parts: dict[Digest, int]) -> tuple[int, int]:
        """The bytes in common with it, and its number."""
        best = 0, 0
        for each in candidates.uploads:
            with suppress(TidepoolError):  # it may have gone since
                namespace = Namespace.of_inputs(candidates.user, each.bundle.digest, each.number)
                _, theirs = await self._contents.manifest(namespace, each.bundle.digest)
                common = sum(parts[part] for part in parts.keys() & theirs if parts[part] > LEAST_BYTES)
                best = max(best, (common, each.number))
        return best


def offered_manifest(digest: Digest, blob: bytes) -> BundleManifest:
    require_paid_for(manifest := parse_manifest(digest, blob), blob)
    return manifest
