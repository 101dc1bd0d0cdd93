"""The vault over HTTPS, in both of a broker's processes. Members are known by certificate, users by token."""

import asyncio
import re
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from typing import TypeVar
from weakref import WeakValueDictionary

import msgspec
from aiohttp import web

from tidepool.broker.api.requests import acting_as
from tidepool.broker.vault.bodies import body_of, length_of, send_blob
from tidepool.broker.vault.leader_client import Answering
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.peer_routes import peer_routes
from tidepool.broker.vault.questions import (
    AdmitHost,
    Authenticate,
    Brokers,
    Grant,
    ListResults,
    Question,
    ReadCheckpoint,
    ReadFetched,
    ReadInputs,
    ReadResults,
    WriteCheckpoint,
    WriteForJob,
    WriteInputs,
)
from tidepool.broker.vault.service import Vault
from tidepool.files import wire
from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.model.data import HEAD_HEADER, FetchRequest
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, JobId
from tidepool.model.job import Stream
from tidepool.model.limits import check_job_id, check_range
from tidepool.model.lru import LruCache
from tidepool.model.problem import Problem
from tidepool.net import ping
from tidepool.net.brokers import LEAVE_PATH
from tidepool.net.calls import Reach
from tidepool.net.http import bearer_token, json_response, peer_identity, require_member
from tidepool.net.identity import Role
from tidepool.net.pacer import PIECE_BYTES

LARGE_UPLOADS = 64
DOWNLOADS = 128
USERS_AT_ONCE = 4  # at least, so that one who is slow cannot take every turn
TURNS_A_CAMPUS = 64  # of each of those. Its hosts' may be long, and must not hold up users or other campuses.
RECENT_INPUTS_BYTES = 32 << 20  # kept as they were verified, since an array's jobs all ask for the same
MAX_FETCH_REQUEST_BYTES = 64 << 10
REASSURE_SECONDS = 1.5
LEAVE_SECONDS = 240.0  # less than a host waits, or the uplinks' room would go to those that have given up

T = TypeVar("T")

_DIGEST = "{digest:[0-9a-f]{64}}"
_BUNDLE = "{bundle:[0-9a-f]{64}}"


def routes(
    vault: Reach[Vault], answer: Answering, brokers: Callable[[], Collection[str]]
) -> list[web.RouteDef]:
    public, job = _Public(vault), "/vault/jobs/{job}"
    return [
        web.put(  # the commonest goes first, as they are tried in turn
            f"{job}/output/{{stream:stdout|stderr}}/{_DIGEST}",
            public.put_segment,
            expect_handler=public.give_leave,
        ),
        web.get(ping.PATH, partial(_ping, time.monotonic())),  # for a host that has no key yet
        web.get(LEAVE_PATH, public.give_leave_in_pieces, allow_head=False),
        web.get(ping.KEY_PATH, public.get_ping_key),
        web.put(f"/vault/inputs/{_BUNDLE}", public.offer_inputs),
        web.put(f"/vault/inputs/{_BUNDLE}/{_DIGEST}", public.put_inputs_part),
        web.put("/vault/fetches/{key:[0-9A-Za-z_-]{1,64}}", public.fetch),
        web.get(f"/vault/fetched/{_BUNDLE}/{_DIGEST}", public.get_fetched, allow_head=False),
        web.put(f"/vault/inputs/{_BUNDLE}/{_DIGEST}/from/{{source:[0-9a-f]{{64}}}}", public.copy_fetched),
        web.get("/vault/results", public.get_batch_of_results, allow_head=False),
        web.get(f"{job}/results", public.get_small_results, allow_head=False),
        web.get(f"{job}/results/{_DIGEST}", public.get_results, allow_head=False),
        web.get(f"{job}/inputs/{_DIGEST}", public.get_inputs, allow_head=False),
        web.get(f"{job}/parents/{{parent}}", public.list_results, allow_head=False),
        web.get(f"{job}/small-inputs", public.get_small_inputs, allow_head=False),
        web.put(f"{job}/small-results/{_DIGEST}", public.put_small_results, expect_handler=public.give_leave),
        web.put(f"{job}/results/{_DIGEST}", public.offer_results, expect_handler=public.give_leave),
        web.put(
            f"{job}/results/{_BUNDLE}/{_DIGEST}", public.put_results_part, expect_handler=public.give_leave
        ),
        web.get(f"{job}/checkpoint/{_BUNDLE}/{_DIGEST}", public.get_checkpoint, allow_head=False),
        web.put(f"{job}/checkpoint/{_BUNDLE}", public.offer_checkpoint, expect_handler=public.give_leave),
        web.put(
            f"{job}/checkpoint/{_BUNDLE}/{_DIGEST}",
            public.put_checkpoint_part,
            expect_handler=public.give_leave,
        ),
        *peer_routes(vault, answer, brokers),
    ]


async def _ping(started_at: float, request: web.Request) -> web.Response:
    return json_response(time.monotonic() - started_at)


class _Turns:
    def __init__(self, for_users: int) -> None:
        self._users = asyncio.Semaphore(for_users)
        self._campuses: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(TURNS_A_CAMPUS))
        self._share = max(1, for_users // USERS_AT_ONCE)
        self._tokens = WeakValueDictionary[str, asyncio.Semaphore]()

    @asynccontextmanager
    async def of(self, request: web.Request) -> AsyncIterator[None]:
        if member := peer_identity(request):
            async with self._campuses[member.campus]:
                yield
        else:
            async with (
                self._tokens.setdefault(bearer_token(request), asyncio.Semaphore(self._share)),
                self._users,
            ):
                yield


class _Public:
    """Who asks is settled before a body is read."""

    def __init__(self, vault: Reach[Vault]) -> None:
        self._vault = vault
        self._uploads = _Turns(LARGE_UPLOADS)
        self._downloads = _Turns(DOWNLOADS)
        # A crowd of blobs that took turns piece by piece would all crawl. Large and small ones queue apart.
        self._queues: dict[tuple[str, bool], asyncio.Lock] = defaultdict(asyncio.Lock)
        self._inputs = LruCache[tuple[Namespace, Digest], bytes](RECENT_INPUTS_BYTES)

    async def get_ping_key(self, request: web.Request) -> web.Response:
        host = require_member(request, Role.HOST)
        if "led" in request.query:  # it wants no answer unless the pool has a leader
            await self._vault(Vault.ask, AdmitHost(host.name, host.enrolment))
        return json_response(ping.Key(host.name, await self._vault(Vault.ping_secret, host.name)))

    async def offer_inputs(self, request: web.Request) -> web.Response:
        token = bearer_token(request)
        await self._vault(Vault.ask, Authenticate(token))
        async with self._upload(request) as blob:
            return json_response(
                await self._vault(
                    Vault.offer_inputs, token, request.match_info["bundle"], blob, acting_as(request)
                )
            )

    async def put_inputs_part(self, request: web.Request) -> web.Response:
        bundle = request.match_info["bundle"]
        return await self._put_part(request, WriteInputs(bearer_token(request), bundle, acting_as(request)))

    async def fetch(self, request: web.Request) -> web.Response:
        token, key = bearer_token(request), request.match_info["key"]
        check_range("the length of the request", length_of(request), 1, MAX_FETCH_REQUEST_BYTES)
        url, head = wire.parse(await body_of(request), FetchRequest).url, request.headers.get(HEAD_HEADER, "")
        return json_response(await self._vault(Vault.fetch, token, acting_as(request), key, url, head))

    async def get_fetched(self, request: web.Request) -> web.StreamResponse:
        question = ReadFetched(bearer_token(request), acting_as(request), request.match_info["bundle"])
        return await self._download(request, question)

    async def copy_fetched(self, request: web.Request) -> web.Response:
        token, user, names = bearer_token(request), acting_as(request), request.match_info
        source, _ = await self._vault(Vault.grant, ReadFetched(token, user, names["source"]))
        target, brokers = await self._vault(Vault.grant, WriteInputs(token, names["bundle"], user))
        async with self._uploads.of(request):
            await self._patiently(
                request, self._vault(Vault.copy_part, source, target, brokers, names["digest"])
            )
        return json_response({})

    async def offer_checkpoint(self, request: web.Request) -> web.Response:
        host, job, bundle = require_member(request, Role.HOST), _job(request), request.match_info["bundle"]
        await self._vault(Vault.ask, WriteCheckpoint(host.name, job, enrolment=host.enrolment))
        async with self._upload(request) as blob:
            root = request.query.get("root", "")
            return json_response(
                await self._vault(Vault.offer_checkpoint, host.name, job, bundle, blob, root)
            )

    async def put_checkpoint_part(self, request: web.Request) -> web.Response:
        host, bundle = require_member(request, Role.HOST), request.match_info["bundle"]
        return await self._put_part(
            request, WriteCheckpoint(host.name, _job(request), bundle, host.enrolment)
        )

    async def get_checkpoint(self, request: web.Request) -> web.StreamResponse:
        bundle = request.match_info["bundle"]
        question = ReadCheckpoint(bearer_token(request), _job(request), bundle, acting_as(request))
        return await self._download(request, question)

    async def _put_part(self, request: web.Request, question: Question) -> web.Response:
        bundle, digest = request.match_info["bundle"], request.match_info["digest"]
        grant, brokers = await self._vault(Vault.grant, question)
        async with self._upload(request) as blob:
            await self._patiently(
                request, self._vault(Vault.put_part, grant.namespace, brokers, bundle, digest, blob)
            )
        return json_response({})

    async def get_results(self, request: web.Request) -> web.StreamResponse:
        return await self._download(request, _for_owner(request))

    async def get_small_results(self, request: web.Request) -> web.Response:
        async with self._downloads.of(request):
            [blobs] = await self._vault(Vault.read_small_bundles, [_for_owner(request)])
            return json_response(blobs)

    async def get_batch_of_results(self, request: web.Request) -> web.StreamResponse:
        token, user = bearer_token(request), acting_as(request)
        return await self._send_batch(request, [ReadResults(token, job, user) for job in _batch(request)], 0)

    async def get_inputs(self, request: web.Request) -> web.StreamResponse:
        host, bundle = require_member(request, Role.HOST), request.query.get("bundle", "")
        rate = _number(request, "rate") if "rate" in request.query else 0
        grant, _ = await self._vault(
            Vault.grant,
            ReadInputs(host.name, _job(request), bundle, request.query.get("of", ""), host.enrolment),
        )
        async with self._downloads.of(request):
            key = (grant.namespace, request.match_info["digest"])
            blob = self._inputs.get(key) or await self._read(request, grant)
            self._inputs.put(key, blob, max(len(blob), PIECE_BYTES))
            return await send_blob(self._vault, request, blob, rate)

    async def list_results(self, request: web.Request) -> web.Response:
        host, parent = require_member(request, Role.HOST), request.match_info["parent"]
        first, limit = _number(request, "first"), _number(request, "limit")
        question = ListResults(host.name, _job(request), parent, first, limit, host.enrolment)
        return json_response((await self._vault(Vault.ask, question)).results)

    async def get_small_inputs(self, request: web.Request) -> web.StreamResponse:
        host, job = require_member(request, Role.HOST), _job(request)
        questions: list[Question] = [
            ReadInputs(host.name, job, "", parent, host.enrolment) for parent in _batch(request)
        ]
        return await self._send_batch(request, questions, _number(request, "rate"))

    async def _send_batch(
        self, request: web.Request, questions: list[Question], rate: int
    ) -> web.StreamResponse:
        async with self._downloads.of(request):
            bundles = await self._vault(Vault.read_small_bundles, questions)
            return await send_blob(self._vault, request, msgspec.msgpack.encode(bundles), rate)

    async def give_leave(self, request: web.Request) -> web.Response | None:
        """Answers `Expect: 100-continue` once the uplinks have room. Reading slowly would hold no crowd."""
        campus, size = (
            require_member(request, Role.HOST).campus,
            min(request.content_length or 0, MAX_BLOB_BYTES),
        )
        if refusal := await self._refusal_of_host(request):
            return refusal
        try:
            async with asyncio.timeout(LEAVE_SECONDS):
                await self._vault(Vault.await_room_to_receive, campus, size)
        except (TimeoutError, TidepoolError):
            return json_response(Problem(Code.UNAVAILABLE, "The uplinks have no room. Send it again."), 503)
        await _say_continue(request)
        return None

    async def give_leave_in_pieces(self, request: web.Request) -> web.StreamResponse:
        """For a blob that is to come in another request. One that gets no turn gets too short an answer."""
        campus, size = require_member(request, Role.HOST).campus, _number(request, "size")
        check_range("size", size, 1, MAX_BLOB_BYTES)
        if refusal := await self._refusal_of_host(request):
            return refusal
        response = web.StreamResponse()
        with suppress(ConnectionError, TimeoutError, TidepoolError):
            await response.prepare(request)
            queue = self._queues[campus, size > wire.LARGE_BLOB_BYTES]
            async with asyncio.timeout(LEAVE_SECONDS) as waiting, queue:
                waiting.reschedule(None)
                for start in range(0, size, PIECE_BYTES):
                    await self._vault(Vault.await_room_to_receive, campus, min(PIECE_BYTES, size - start))
                    await response.write(b".")
        return response

    async def _refusal_of_host(self, request: web.Request) -> web.Response | None:
        """Any other trouble is left for the upload itself to meet."""
        host = require_member(request, Role.HOST)
        try:
            await self._vault(Vault.ask, AdmitHost(host.name, host.enrolment))
        except TidepoolError as error:
            if error.code is Code.FORBIDDEN:
                return json_response(Problem.of(error), 403)
        return None

    async def put_segment(self, request: web.Request) -> web.Response:
        grant, brokers = await self._for_runner(request, is_output=True)
        stream, digest = Stream(request.match_info["stream"]), request.match_info["digest"]
        other = _number(request, "other")
        async with self._upload(request) as blob:
            storing = self._vault(Vault.put_segment, grant, brokers, stream, digest, blob, other)
            is_paced = len(blob) > wire.UNPACED_BYTES
            return json_response(await (self._patiently(request, storing) if is_paced else storing))

    async def offer_results(self, request: web.Request) -> web.Response:
        grant, brokers = await self._for_runner(request)
        digest, output = request.match_info["digest"], _number(request, "output")
        async with self._upload(request) as blob:
            return json_response(await self._vault(Vault.offer_results, grant, brokers, digest, blob, output))

    async def put_small_results(self, request: web.Request) -> web.Response:
        grant, brokers = await self._for_runner(request)
        digest, output = request.match_info["digest"], _number(request, "output")
        async with self._upload(request) as message:
            storing = self._vault(Vault.put_small_results, grant, brokers, digest, message, output)
            return json_response(await self._patiently(request, storing))

    async def put_results_part(self, request: web.Request) -> web.Response:
        grant, brokers = await self._for_runner(request)
        bundle, digest = request.match_info["bundle"], request.match_info["digest"]
        output = _number(request, "output")
        async with self._upload(request) as blob:
            storing = self._vault(Vault.put_results_part, grant, brokers, bundle, digest, blob, output)
            await self._patiently(request, storing)
        return json_response({})

    async def _for_runner(self, request: web.Request, *, is_output: bool = False) -> tuple[Grant, Brokers]:
        host, epoch = require_member(request, Role.HOST), _number(request, "epoch")
        question = WriteForJob(host.name, _job(request), epoch, host.enrolment, is_output)
        return await self._vault(Vault.grant, question)

    @asynccontextmanager
    async def _upload(self, request: web.Request) -> AsyncIterator[bytes]:
        async with self._uploads.of(request) if length_of(request) > wire.LARGE_BLOB_BYTES else nullcontext():
            yield await body_of(request, paced=peer_identity(request) is not None)

    async def _download(self, request: web.Request, question: Question) -> web.StreamResponse:
        grant, _ = await self._vault(Vault.grant, question)
        async with self._downloads.of(request):
            return await send_blob(self._vault, request, await self._read(request, grant))

    async def _read(self, request: web.Request, grant: Grant) -> bytes:
        reading = self._vault(Vault.read_bundle_blob, grant, request.match_info["digest"])
        return await self._patiently(request, reading)

    async def _patiently(self, request: web.Request, work: Awaitable[T]) -> T:
        """A client that heard nothing would try another broker, and crowd the uplinks with more copies."""
        task = asyncio.ensure_future(work)
        try:
            while not (await asyncio.wait([task], timeout=REASSURE_SECONDS))[0]:
                if await self._vault(Vault.waits_for_links):
                    await _say_continue(request)
            return task.result()
        finally:
            task.cancel()


def _for_owner(request: web.Request) -> ReadResults:
    return ReadResults(bearer_token(request), _job(request), acting_as(request))


async def _say_continue(request: web.Request) -> None:
    with suppress(ConnectionError):
        await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    request.writer.output_size = 0  # or aiohttp takes the answer to have begun


def _job(request: web.Request) -> JobId:
    check_job_id(request.match_info["job"])
    return request.match_info["job"]


def _batch(request: web.Request) -> list[JobId]:
    jobs = request.query.get("of", "").split(",")
    check_range("the number of jobs", len(jobs), 1, wire.BATCH_JOBS)
    for job in jobs:
        check_job_id(job)
    return jobs


def _number(request: web.Request, name: str) -> int:
    if not re.fullmatch("[0-9]{1,18}", request.query.get(name, "")):
        raise TidepoolError(Code.INVALID, f"The query must give `{name}` as a whole number.")
    return int(request.query[name])
