"""What each route does. The rules are the core's."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeAlias

from msgspec.structs import replace

from tidepool.broker.api import access, data, live
from tidepool.broker.api.batches import RawBatch, submit_batch
from tidepool.broker.api.call import Call
from tidepool.broker.api.notify import send_test
from tidepool.broker.api.rows import table_of, with_rows
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.jobs.control import Control
from tidepool.broker.departures import brokers_in
from tidepool.broker.vault.questions import Grant
from tidepool.broker.vault.service import Vault
from tidepool.model import routes
from tidepool.model.access import Act, Groups
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.job import FINAL_STATES, JobRecord, JobState, Stream, lost_output, readable_head
from tidepool.model.limits import checked_timezone
from tidepool.model.overview import Overview
from tidepool.model.routes import (
    A,
    ContainerRequest,
    DefaultContainer,
    DefaultImage,
    FleetRequest,
    ImageRequest,
    LiveTail,
    Members,
    Nothing,
    OutputPart,
    OutputQuery,
    Q,
    Route,
    StatusQuery,
    TailQuery,
    Users,
)
from tidepool.model.spec import JobSpec
from tidepool.model.upkeep import Drains, Platforms
from tidepool.model.views import JobPage, JobView, Member, Request, RerunRequest, Role, Submitted

Handler: TypeAlias = Callable[[Call, Q], Awaitable[A]]
HANDLERS: dict[Route[Any, Any], Handler[Any, Any]] = {}
# Where a handler is given less than the route's own type, and reads the rest itself.
READ_AS: dict[Route[Any, Any], type[Request]] = {routes.SUBMIT_BATCH: RawBatch}


def _serve(route: Route[Q, A], handler: Handler[Q, A]) -> None:
    HANDLERS[route] = handler


def _step(route: Route[Q, A], step: Callable[[BrokerCore, UserName, str, Q], A]) -> None:
    """Serve the route with one step of the core, which is given the user, the subject and the request."""

    def handle(call: Call, request: Q) -> Awaitable[A]:
        def use(core: BrokerCore, user: UserName) -> A:
            return step(core, user, call.subject, request)

        return call.run(use) if route.method == "GET" else call.change(route, request, use)

    _serve(route, handle)


def _change(route: Route[Q, A], step: Callable[[BrokerCore, UserName, str, Q], A]) -> None:
    """As `_step`, for a change to a job."""

    def once_believed(core: BrokerCore, user: UserName, subject: str, request: Q) -> A:
        core.trust.require_belief()
        return step(core, user, subject, request)

    _step(route, once_believed)


def _stop(route: Route[Q, A], stop: Callable[[Control, UserName, str, bool, Q], A]) -> None:
    """As `_change`, but the job's reason says who made it."""

    def handle(call: Call, request: Q) -> Awaitable[A]:
        def use(core: BrokerCore, user: UserName) -> A:
            core.trust.require_belief()
            by_admin = core.accounts.authenticate(call.token).name != user
            return stop(core.control, user, call.subject, by_admin, request)

        return call.change(route, request, use)

    _serve(route, handle)


async def _status(call: Call, query: StatusQuery) -> JobView:
    def is_news(view: JobView) -> bool:
        return (
            view.is_over or query.state not in (None, view.state) or bool(query.held and view.has_held_jobs)
        )

    def read(core: BrokerCore, user: UserName) -> tuple[JobView, Grant | None, live.Runner | None]:
        view = core.reports.status(user, call.subject)
        if call.as_user is None or core.accounts.authenticate(call.token).name == user:
            # An administrator finds it in the spec, the reading of which is audited.
            view = replace(view, command=core.reports.spec(user, call.subject).command)
        wants_use = view.state is JobState.RUNNING and view.counts is None and query == StatusQuery()
        return (
            view,
            table_of(core, user, call.subject),
            live.Runner.of(core, user, call.subject) if wants_use else None,
        )

    view, table, runner = await call.watch(read, lambda seen: is_news(seen[0]), query.wait)
    [view] = await with_rows(call, table, [view])
    return await live.with_use(call, runner, view) if runner else view


async def _rerun(call: Call, request: RerunRequest) -> Submitted:
    await call.until(lambda core, user: core.dependencies.is_ready_to_rerun(user, call.subject))
    return await call.change(
        routes.RERUN, request, lambda core, user: core.admission.rerun(user, call.subject, request)
    )


async def _tasks(call: Call, query: routes.TasksQuery) -> JobPage:
    def read(core: BrokerCore, user: UserName) -> JobPage:
        return core.reports.tasks(
            user,
            call.subject,
            state=query.state,
            after=query.after,
            limit=query.limit,
            started=bool(query.started),
        )

    page, table = await call.run(lambda core, user: (read(core, user), table_of(core, user, call.subject)))
    return JobPage(await with_rows(call, table, page.jobs), page.next)


async def _output(call: Call, query: OutputQuery) -> OutputPart:
    record, era = await call.watch(
        lambda core, user: (_job_to_read(core, user, call), core.era),
        lambda seen: seen[0].state in FINAL_STATES or seen[0].output.head(query.stream).length > query.offset,
        query.wait,
    )
    head, text = record.output.head(query.stream), b""
    if query.offset < head.length:
        text = await _read_output(call, record, query.stream, query.offset)
    return OutputPart(text, head.length, record.state in FINAL_STATES, era)


async def _read_output(call: Call, record: JobRecord, stream: Stream, offset: int) -> bytes:
    head = readable_head(record.output, record.gaps, stream, offset)
    in_gap = any(gap.covers(stream, offset) for gap in record.gaps)
    try:
        for gap in record.gaps:
            if (gap.stream, gap.before.length) == (stream, offset):
                await call.vault(Vault.require_join, record.user, record.files_under, gap)
        return await call.vault(Vault.output_part, record.user, record.files_under, head, offset, in_gap)
    except TidepoolError as error:
        if error.code is Code.NOT_FOUND and (in_gap or error.next_offset):
            await call.run(lambda core, user: core.storage.for_owner(user, record.id))  # or it was removed
            raise lost_output(f"{record.id}'s {stream}", offset, error.next_offset or head.length) from None
        raise


async def _tail(call: Call, query: TailQuery) -> LiveTail:
    record = await call.run(lambda core, user: _job_to_read(core, user, call))
    tail = await call.leadership.tail(record.user, record.id, query.stream, query.offset)
    pause = call.leadership.commit_loop().inspections.pause_for_follower()
    if tail is None:
        return LiveTail(record.epoch, query.offset, b"", in_reach=False, ask_again_in=pause)
    return LiveTail(record.epoch, tail.offset, tail.data, ask_again_in=pause)


async def _overview(call: Call, _: Nothing) -> Overview:
    overview = await call.show(lambda core, you: core.surveyor.overview(you.name, for_admin=you.admin))
    brokers = sorted(name for name, in_touch in call.brokers_in_touch().items() if not in_touch)
    return replace(overview, absent_servers=(*brokers, *overview.absent_servers))


def _job_to_read(core: BrokerCore, user: UserName, call: Call) -> JobRecord:
    record = core.storage.for_owner(user, call.subject)
    core.accounts.note_read(call.token, user, Act.JOB_LOGS, record.id)
    return record


async def _spec(call: Call, _: Nothing) -> JobSpec:
    def read(core: BrokerCore, user: UserName) -> JobSpec:
        spec = core.reports.spec(user, call.subject)
        core.accounts.note_read(call.token, user, Act.JOB_SPEC, call.subject)
        return spec

    return await call.run(read)


async def _revoke_member(call: Call, request: Nothing) -> Member:
    member, brokers = await call.run(lambda core, _: (core.members.get(call.subject), brokers_in(core)))
    if call.departures and member and member.name in brokers:
        await call.departures.require_handed_over(member, brokers)

    def revoke(core: BrokerCore, _user: UserName) -> Member:
        if call.subject in brokers_in(core) and brokers_in(core) != brokers:
            raise TidepoolError(Code.UNAVAILABLE, "The brokers have just changed. Try again.")
        return core.members.revoke(call.subject)

    member = await call.change(routes.REVOKE_MEMBER, request, revoke)
    if call.departures and member.role is Role.BROKER:
        await call.departures.require_released(member)
    return member


def _set_default_container(core: BrokerCore, user: UserName, _: str, request: ContainerRequest) -> Nothing:
    core.storage.set_default_container(user, request.container)
    return Nothing()


def _set_default_image(core: BrokerCore, user: UserName, _subject: str, request: ImageRequest) -> Nothing:
    core.storage.set_default_image(user, request.image)
    return Nothing()


def _abandon_uploads(
    core: BrokerCore, user: UserName, _subject: str, request: routes.UploadsRequest
) -> Nothing:
    core.storage.settle_uploads(user, request.bundles)
    return Nothing()


def _act(route: Route[Q, Nothing], act: Callable[[BrokerCore, Q], object]) -> None:
    """Serve a route that has no answer."""

    def step(core: BrokerCore, _user: UserName, _subject: str, request: Q) -> Nothing:
        act(core, request)
        return Nothing()

    _step(route, step)


def _apply_fleet(core: BrokerCore, request: FleetRequest) -> None:
    for campus in request.campuses:
        checked_timezone(campus.timezone)  # which reads a file, and so is not the core's to do
    core.members.apply_plans(request.campuses)


def _members(core: BrokerCore, _user: UserName, _subject: str, _request: Nothing) -> Members:
    return Members(tuple(member for role in Role for member in core.members.of_role(role)))


_serve(routes.STATUS, _status)
_serve(routes.OUTPUT, _output)
_serve(routes.TAIL, _tail)
_serve(routes.PROCESSES, live.processes)
_serve(routes.FOLDER, live.folder)
_serve(routes.FILE, live.file)
_step(routes.SUBMIT, lambda core, user, _, request: core.admission.submit(user, request))
HANDLERS[routes.SUBMIT_BATCH] = submit_batch
_step(routes.ABANDON_UPLOADS, _abandon_uploads)
_serve(routes.RERUN, _rerun)
_step(routes.EXPORT, lambda core, user, job, r: core.exports.ask(user, job, to_resume=r.to_resume))
_step(routes.CHECKPOINTS, lambda core, user, job, q: core.exports.page(user, job, q.after, q.limit))
_stop(routes.CANCEL, lambda control, user, job, by_admin, _: control.cancel(user, job, by_admin))
_stop(routes.HOLD, lambda control, user, job, by_admin, _: control.hold(user, job, by_admin))
_stop(routes.SAVE, lambda control, user, job, admin, r: control.save(user, job, admin, then_hold=r.then_hold))
_step(routes.SAVING, lambda core, user, job, _: core.control.saving(user, job))
_change(routes.RELEASE, lambda core, user, job, request: core.control.release(user, job, request))
_change(routes.EDIT, lambda core, user, job, request: core.editor.edit(user, job, request))
_change(routes.REMOVE, lambda core, user, job, _: core.control.remove(user, job))
_serve(routes.SPEC, _spec)
_step(routes.HISTORY, lambda core, user, job, _: core.reports.history(user, job))
_step(
    routes.HISTORIES,
    lambda core, user, job, q: core.reports.histories(user, job, state=q.state, after=q.after, limit=q.limit),
)
_step(
    routes.JOBS, lambda core, user, _, q: core.reports.jobs(user, state=q.state, after=q.after, limit=q.limit)
)
_serve(routes.TASKS, _tasks)
_serve(
    routes.HOSTS,
    lambda call, q: call.show(
        lambda core, you: core.reports.hosts(
            campus=q.campus, lab=q.lab, after=q.after, limit=q.limit, for_admin=you.admin
        )
    ),
)
_step(routes.POOL, lambda core, *_: core.reports.pool())
_serve(routes.OVERVIEW, _overview)
_serve(routes.ME, lambda call, _: call.run(lambda core, user: access.me(core, user, call.token)))
_serve(routes.USAGE, lambda call, q: call.show(lambda core, you: core.meter.report(you, q.first, q.last)))
_step(routes.PLATFORMS, lambda core, *_: Platforms(core.drainer.platforms()))
_step(routes.DRAINS, lambda core, *_: Drains(core.drainer.views()))
_step(routes.DRAIN, lambda core, _, name, __: core.drainer.set(name, True))
_step(routes.UNDRAIN, lambda core, _, name, __: core.drainer.set(name, False))
_step(routes.DEFAULT_IMAGE, lambda core, *_: DefaultImage(core.storage.default_image))
_step(routes.SET_DEFAULT_IMAGE, _set_default_image)
_step(routes.DEFAULT_CONTAINER, lambda core, *_: DefaultContainer(core.storage.default_container))
_step(routes.SET_DEFAULT_CONTAINER, _set_default_container)
_serve(routes.DATASETS, lambda call, _: call.show(lambda core, you: core.datasets.visible_to(you)))
_step(routes.DATASET, lambda core, user, name, _: core.datasets.get(user, name))
_serve(routes.PUT_DATASET, data.put_dataset)
_change(routes.REMOVE_DATASET, lambda core, user, name, _: core.datasets.remove(user, name))
_step(routes.ORIGINS, lambda core, *_: core.origins.view)
_step(routes.ALLOW_ORIGIN, data.allow_origin)
_step(routes.REMOVE_ORIGIN, data.remove_origin)
_step(routes.SET_BACKUP_KEY, access.set_backup_key)
_step(routes.PROVIDERS, lambda core, *_: core.sign_ins.view)
_step(routes.ADD_PROVIDER, access.add_provider)
_step(routes.REMOVE_PROVIDER, lambda core, _, __, request: core.sign_ins.remove(request.domain))
_step(routes.NOTIFY, lambda core, *_: core.notices.view())
_step(routes.SET_NOTIFY, lambda core, _, __, request: core.notices.set_destinations(request))
_serve(routes.TEST_NOTIFY, send_test)
_step(routes.USERS, lambda core, *_: Users(core.reports.users()))
_step(routes.SET_USER, access.set_user)
_step(routes.ADD_USERS, access.add_users)
_step(routes.ADD_TOKEN, access.add_token)
_step(routes.REVOKE_USER, access.revoke_user)
_step(routes.TOKENS, access.tokens)
_step(routes.REVOKE_TOKEN, access.revoke_token)
_step(routes.GROUPS, lambda core, *_: Groups(core.groups.views()))
_step(routes.SET_GROUP, lambda core, _, __, request: core.groups.set_shares(request.name, request.shares))
_step(routes.AUDIT, lambda core, _, __, query: core.audit.page(query))
_step(routes.MEMBERS, _members)
_serve(routes.REVOKE_MEMBER, _revoke_member)
_act(routes.ADD_JOIN_TOKEN, lambda core, r: core.members.add_join_token(r.grant, r.secret, r.expires_in))
_act(routes.REVOKE_JOIN_TOKEN, lambda core, request: core.members.revoke_join_token(request.secret))
_act(routes.APPLY_FLEET, _apply_fleet)
