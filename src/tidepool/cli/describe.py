"""Jobs in words."""

import math
import shlex
import time
from collections.abc import Iterable, Mapping
from typing import TypeVar

from tidepool.cli.text import fields, table
from tidepool.model.costs import describe_cost, seconds_by_cause
from tidepool.model.job import JobState
from tidepool.model.reasons import Reason
from tidepool.model.units import format_duration, format_size
from tidepool.model.views import History, HolderView, InstanceView, JobView, Source

ROW_WIDTH = 60
COMMAND_WIDTH = 400

State = TypeVar("State", bound=str)


def tally(counts: Mapping[State, int]) -> str:
    return ", ".join(f"{count:,} {state}" for state, count in counts.items() if count)


def headline(view: JobView) -> str:
    """One line that says how it stands, and why."""
    if view.counts is not None:
        return f"{view.id}: {view.reason}"
    return f"{view.id}: {view.state}" + (f": {view.reason}" if view.reason else "")


def row_of(view: JobView, width: int | None = None) -> str:
    text = " ".join(f"{column}={value}" for column, value in (view.row or {}).items())
    return text if width is None or len(text) <= width else f"{text[: width - 3]}..."


def details(view: JobView) -> str:
    is_array = view.counts is not None
    return fields(
        [
            ("Array" if is_array else "Job", f"{view.id}  {view.name}".rstrip()),
            ("Row", row_of(view)),
            ("Command", _command(view)),
            ("State", view.state),
            ("Jobs" if is_array else "Why", view.reason),
            *(_array_progress(view) if is_array else _progress(view)),
            ("Run again", f"as {', '.join(view.reruns)}" if view.reruns else None),
            ("Needs", _needs(view)),
            ("Priority", view.priority or None),
            ("At once", view.max_running and f"at most {view.max_running:,}"),
            ("Kept on", ", ".join(view.campuses)),
            ("Submitted", _moment(view.submitted_at)),
            ("Started", _moment(view.started_at)),
            ("Ended", _moment(view.ended_at)),
        ]
    )


def job_table(views: Iterable[JobView]) -> str:
    return table(("ID", "NAME", "STATE", "HOST", "SAVED", "AT RISK", "AGE", "NOTE"), map(_row, views))


def history_table(histories: Iterable[History]) -> str:
    return table(
        ("JOB", "EPOCH", "HOST", "LAB", "STARTED", "RAN", "FROM", "SAVED", "HOW IT ENDED"),
        (
            (history.id, *_instance(each, history.source))
            for history in histories
            for each in history.instances
        ),
    )


def _progress(view: JobView) -> list[tuple[str, object]]:
    place = f"{view.host} (lab {view.lab}, campus {view.campus}), epoch {view.epoch}" if view.host else None
    at_risk, holders = _at_risk(view), () if view.is_over else view.holders  # who then drop their copies
    return [
        ("Exit code", view.exit_code),
        ("Host", place),
        ("Using", _using(view)),
        ("Saved", _saved(view)),
        (
            "Copies",
            _holders(each for each in holders if each.in_touch) or ("none in reach" if holders else ""),
        ),
        ("Out of reach", _holders(each for each in holders if not each.in_touch)),
        ("At risk", f"{at_risk} of work" if at_risk else None),
        ("Draft", _draft(view)),
        ("Each save", describe_cost(view.save_cost) if view.save_cost else None),
        ("Used", _used(view)),
        ("Time lost", _losses(view)),
        ("Warning", None if view.warning == view.reason else view.warning),
        ("Output", f"{format_size(view.output_bytes)} committed"),
        ("Results", format_size(view.results.size) if view.results else None),
        ("Partial", f"{format_size(view.partial.size)} of files that may be torn" if view.partial else None),
        ("Retries", f"{view.retries_used} used" if view.retries_used else None),
    ]


def _array_progress(view: JobView) -> list[tuple[str, object]]:
    left = view.seconds_left
    return [
        ("Each used", _used(view)),
        ("Time left", None if left is None else f"about {format_duration(math.ceil(left))}"),
    ]


def _command(view: JobView) -> str:
    text = shlex.join(view.command or ())
    return text if len(text) <= COMMAND_WIDTH else f"{text[:COMMAND_WIDTH]}... (--json has all of it)"


def _using(view: JobView) -> str | None:
    if view.processes is None:
        return view.use_unknown and f"not known. {view.use_unknown}"
    return in_use(view.cores_in_use or 0, view.memory_in_use or 0, view.processes)


def in_use(cores: float, memory: int, processes: int) -> str:
    count = f"{processes:,} process{'es' * (processes != 1)}"
    return f"{cores:.2f} cores, {format_size(memory)} of memory, {count}"


def _draft(view: JobView) -> str | None:
    if view.draft_age_seconds is None:
        return None
    age = format_duration(math.ceil(view.draft_age_seconds))
    return f"on one host, {age} old, to spare disks and links. A restore goes on from it."


def _used(view: JobView) -> str:
    peaks = {"memory": view.peak_memory, "disk": view.peak_disk}
    parts = [f"{format_size(size)} of {what} at most" for what, size in peaks.items() if size]
    parts += [f"{format_duration(view.cpu_seconds)} of CPU"] if view.cpu_seconds else []
    is_old = parts and view.processes is None and view.state is JobState.RUNNING
    return ", ".join([*parts, "as last saved"] if is_old else parts)


def _losses(view: JobView) -> str | None:
    if not (view.losses and view.started_at):
        return None
    losses, elapsed = view.losses, (view.ended_at or time.time()) - view.started_at
    parts = {"saving": losses.saving, "doing work again": losses.redone, "waiting to resume": losses.waiting}
    total = sum(parts.values())
    return f"{total / max(elapsed, total):.2%}: {seconds_by_cause(parts)}" if total else None


def _holders(holders: Iterable[HolderView]) -> str:
    return ", ".join(f"{each.host} (lab {each.lab})" for each in holders)


def _saved(view: JobView) -> str | None:
    if not view.saved_checkpoint:
        return None if view.is_over else f"nothing since {view.source}" if view.source else "nothing yet"
    age = f", {_age(view.saved_at)} ago" if view.saved_at else ""
    return f"checkpoint {view.saved_checkpoint}{age}"


def _at_risk(view: JobView) -> str | None:
    return format_duration(math.ceil(view.at_risk_seconds)) if view.at_risk_seconds else None


def _needs(view: JobView) -> str:
    needs = view.needs
    limit = f", at most {format_duration(view.time_limit)}" if view.time_limit else ""
    cores = "1 core" if needs.cores == 1 else f"{needs.cores} cores"
    memory, disk = _size(needs.memory, "memory", view.max_memory), _size(needs.disk, "disk", view.max_disk)
    return f"{memory}, {disk}, {cores}{limit}"


def _size(size: int, what: str, most: int | None) -> str:
    return f"{format_size(size)} of {what}" + (
        f" (up to {format_size(most)})" if most and most > size else ""
    )


def _row(view: JobView) -> tuple[object, ...]:
    remark = view.reason or view.warning if view.counts is None else tally(view.counts)
    if view.reason_code in (Reason.WAITING_FOR_JOBS, Reason.DEPENDENCY_FAILED):
        remark = view.reason
    saved = view.saved_checkpoint or None
    name = row_of(view, ROW_WIDTH) or view.name
    return view.id, name, view.state, view.host, saved, _at_risk(view), _age(view.submitted_at), remark


def _instance(each: InstanceView, source: Source | None) -> tuple[object, ...]:
    is_running = each.ended_at is None
    until = each.stopped_at or each.ended_at or each.lost_at or time.time()
    standing = "its host is lost" if each.lost_at else "still running"
    return (
        each.epoch,
        each.host,
        each.lab,
        _clock(each.started_at),
        format_duration(max(until - each.started_at if each.ran_seconds is None else each.ran_seconds, 0)),
        f"{'draft' if each.from_draft else 'checkpoint'} {each.resumed_from}"
        if each.resumed_from
        else source or "inputs",
        None if is_running else each.saved_checkpoint or None,
        (standing if is_running else each.ended) + (" (on trial)" if each.on_trial else ""),
    )


def _moment(at: float | None) -> str | None:
    return None if at is None else f"{_clock(at)} ({_age(at)} ago)"


def _clock(at: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(at))


def _age(at: float) -> str:
    return format_duration(max(round(time.time() - at), 0))
