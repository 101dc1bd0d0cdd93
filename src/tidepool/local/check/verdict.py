"""What the runs of a job show, in words for its author."""

import os
import re
from collections.abc import Sequence
from enum import Enum, auto
from fnmatch import fnmatchcase
from itertools import pairwise
from pathlib import PurePath
from typing import NamedTuple

from tidepool.drivers.sandbox.leftovers import ADVICE, IDLE_SECONDS
from tidepool.files.bundle import shown
from tidepool.local.check.comparison import Comparison, Lines
from tidepool.local.check.runs import MOST_RESTORES, End, Run
from tidepool.model.globs import plain
from tidepool.model.job import Cause
from tidepool.model.spec import VM, JobSpec
from tidepool.model.units import counted, format_duration

CHANCE_LINES = 20  # so many lines of random output do not agree by chance
STDERR_TAIL_BYTES = 600
TIMED_SECONDS = 5.0  # the times of a shorter job say little
COUNTED_EXITS = 6  # with fewer, the one that a sound job repeats at each restore counts too much
QUICKER = 0.7  # a run from halfway takes at most this share of a whole one
NAMED_RESULTS = 5
NOT_SHOWN = "Nothing differed, but that does not show that it resumes."
_LOCK = re.compile(rb"(^|[/._-])(lock|lck|pid)(file|dir)?$", re.IGNORECASE)


class Answer(Enum):
    RESUMES = auto()
    BROKEN = auto()
    UNKNOWN = auto()


class Verdict(NamedTuple):
    answer: Answer
    lines: Sequence[str]


def failure_of(run: Run, when: str) -> Verdict | None:
    outcome = run.outcome
    if run.missing:
        return Verdict(Answer.BROKEN, [f"The job fails {when}: no result matches {', '.join(run.missing)}."])
    if outcome is None and run.awaited.is_stuck:
        left = f"The job does not end {when}: its command has, but left {run.awaited.names} running."
        fate = f"The pool kills what hardly computes for {format_duration(IDLE_SECONDS)}, and fails the job."
        return Verdict(Answer.BROKEN, [left, fate, f"{ADVICE}."])
    if outcome is None or outcome.is_success:
        return None
    why = outcome.detail.removesuffix(".") or f"it exits with code {outcome.shown_code}"
    if outcome.cause in (Cause.LOST, Cause.HOST_FAULT):
        return Verdict(Answer.UNKNOWN, [f"This machine could not run the job: {why}."])
    with run.stderr.open("rb") as file:
        file.seek(max(os.fstat(file.fileno()).st_size - STDERR_TAIL_BYTES, 0))
        tail = [f"  {line}" for line in file.read().decode(errors="replace").splitlines()]
    return Verdict(Answer.BROKEN, [f"The job fails {when}: {why}.", *tail])


def no_snapshot(run: Run) -> Verdict:
    if run.declined:
        risk = "So a lost host would make it start again from its inputs."
        return Verdict(Answer.BROKEN, ["Every snapshot of the job was declined.", run.declined, risk])
    return Verdict(Answer.UNKNOWN, ["The job ended before it could be saved. Check a longer run of it."])


def no_exit(run: Run) -> Verdict:
    span = "before it ended" if run.outcome else f"in {format_duration(run.seconds)}"
    advice = "Have it write its state and exit with 85 when the path in TIDEPOOL_DUE exists."
    advice += ' Or leave out checkpoint = "exit", and it is saved unchanged.'
    hidden = "A pipeline hides that code, unless bash has `set -o pipefail`."
    return Verdict(
        Answer.BROKEN if run.outcome else Answer.UNKNOWN,
        [
            f"The job did not exit with 85 {span}, although a checkpoint was due all along.",
            "Until it does, a lost host makes it start again from its inputs.",
            f"{advice} {hidden if run.outcome else 'If it does so later, give a longer --within.'}",
        ],
    )


def ended_early(plain: Run, resumed: Run) -> Verdict | None:
    """As a script does that finds its own lock, and takes it that another copy is at work."""
    if plain.outcome or not resumed.outcome or resumed.all_seconds > plain.seconds / 2:
        return None
    times = (
        f"{format_duration(resumed.all_seconds)} in all, but ran for over {format_duration(plain.seconds)}"
    )
    return Verdict(
        Answer.BROKEN, [f"The job resumes wrongly: it ended after {times} when it was left alone."]
    )


def with_causes(verdict: Verdict, resumed: Run, spec: JobSpec) -> Verdict:
    """Adds what the resumed run shows of the slips that are usual in wrappers."""
    answer, lines = verdict.answer, list(verdict.lines)
    if logs := resumed.begun_again:
        if answer is not Answer.BROKEN and _are_among(logs, spec.results):
            answer, lines = Answer.BROKEN, ["The job resumes wrongly."]
        lines.append(
            f"After a restore it begins {_named(logs)} again, and loses the rest. Append: `>>`, `tee -a`."
        )
    locks = {path for each in resumed.restores for path in each.state if _LOCK.search(path)}
    if answer is Answer.BROKEN and locks:
        lines.append(f"A restore brings back {_named(sorted(locks))}. Keep lock and pid files in /tmp.")
    if spec.snapshots and answer is not Answer.BROKEN and (cause := _declined_for_most(resumed)):
        answer, lines = Answer.BROKEN, ["The job cannot be saved for most of its run.", cause]
    elif resumed.declined and resumed.saves:
        lines.append(f"Its later checkpoints were declined. {resumed.declined}")
    return Verdict(answer, lines)


def _declined_for_most(run: Run) -> str:
    """Why it went unsaved for over half of its run, even if it could be saved as it was ending."""
    ends = [*((each.seconds, each.declined) for each in run.saves), (run.all_seconds, run.declined)]
    for (began, _), (ended, cause) in pairwise([(0.0, ""), *ends]):
        if ended - began > run.all_seconds / 2:
            return cause
    return ""


def with_untried_logs(verdict: Verdict, plain: Run, resumed: Run, spec: JobSpec) -> Verdict:
    """The logs of a job that ended were compared as results, and a guest is saved whole."""
    untried = [path for path in plain.may_be_logs if path not in resumed.continued]
    is_tried = resumed.has_tried_logs or (plain.outcome and resumed.outcome) or spec.runtime == VM
    if verdict.answer is not Answer.RESUMES or is_tried or not untried:
        return verdict
    doubt = f"There was no time to see whether it begins {_named(untried)} again. Give a longer --within."
    if _are_among(untried, spec.results):
        return Verdict(Answer.UNKNOWN, [NOT_SHOWN, doubt])
    return verdict._replace(lines=[*verdict.lines, doubt])


def with_listings(fault: Verdict) -> Verdict:
    advice = "If it lists a folder, sort the names: their order differs from host to host."
    return Verdict(fault.answer, [*fault.lines, advice])


def with_later_stages(passed: Verdict, later: Run, is_late: bool) -> Verdict:
    """`later` was restored all along its way, and nothing in it differed."""
    if later.outcome:
        notes = [f"Its later checkpoints were declined. {later.declined}"] if later.declined else []
        if len(later.restores) >= MOST_RESTORES:
            untried = f"The check stopped at {MOST_RESTORES} restores, so its last stages may be untried."
            return Verdict(Answer.UNKNOWN, [NOT_SHOWN, untried])
        return passed._replace(lines=list(dict.fromkeys([*passed.lines, *notes])))
    if is_late:
        untried = "There was no time to restore it from its later stages. Give a longer --within."
        return passed._replace(lines=[*passed.lines, untried])
    stuck = f"After a restore from a later stage it did not end in {format_duration(later.seconds)}."
    return Verdict(Answer.UNKNOWN, [f"{stuck} It may be stuck."])


def with_brief_stages(passed: Verdict, everywhere: Run) -> Verdict:
    untried = "There was no time to restore it from every exit with 85, so a brief stage may be untried."
    return passed if everywhere.outcome else passed._replace(lines=[*passed.lines, untried])


def _are_among(paths: Sequence[bytes], results: Sequence[str]) -> bool:
    names = [each for path in map(os.fsdecode, paths) for each in (PurePath(path), *PurePath(path).parents)]
    return not results or any(
        fnmatchcase(str(name), plain(str(PurePath(each)))) for name in names for each in results
    )


def differing(found: Comparison, declared: bool) -> tuple[bytes, ...]:
    """Unless results are declared, a file that only a checkpointed run makes is taken to be its state."""
    return found.results + (found.extra if declared else ())


def judge_difference(found: Comparison, control: Comparison, spec: JobSpec) -> Verdict:
    """`found` compares the undisturbed run with the resumed one, and `control` with its repeat."""
    noisy = control.results + control.extra
    results = differing(found, declared := bool(spec.results))
    blamed = [path for path in results if control.both_ended and path not in noisy]
    if _is_repeatable(found.stdout, control) or blamed:
        lines = ["The job resumes wrongly: it differs where two undisturbed runs agree."]
        if _is_repeatable(found.stdout, control):
            lines += _parting(found.stdout, "resumed")
        if _is_repeatable(found.stdout, control) and spec.saves_at_exit:
            lines.append("Before each exit with 85, save all its state in /work and flush its output.")
            lines.append("Print notes on resuming to stderr.")
        if blamed:
            lines.append(f"These results differ: {_named(blamed)}.")
        if spec.snapshots:
            lines.append(
                "Unless it goes by the time of day, that is a fault of Tidepool's. Please report it."
            )
        elif blamed and not declared:
            lines.append("If those are only its state, name the files that matter in `results`.")
        return Verdict(Answer.BROKEN, lines)
    if not (control.stdout.parting or noisy):
        late = "The resumed run differs, and a second undisturbed run did not get far enough to say why."
        return Verdict(Answer.UNKNOWN, [late, *_parting(found.stdout, "resumed"), "Give a longer --within."])
    return Verdict(
        Answer.UNKNOWN,
        [
            "The job is not deterministic: two undisturbed runs differ, so a resumed one cannot be judged.",
            *_parting(control.stdout, "again"),
            *([f"These results differ: {_named(noisy)}."] if noisy else []),
            "It did run on from its checkpoints. To check it, fix its seeds and print no times.",
        ],
    )


def judge_agreement(plain: Run, resumed: Run, found: Comparison, spec: JobSpec) -> Verdict:
    if any(_is_short(end, plain, resumed) for end in resumed.lost_ends):
        advice = "Any exit but 85 is final, so a pool would keep its work half done. Go on, or exit with 85."
        return Verdict(Answer.BROKEN, ["The job ends early once it has been saved.", advice])
    if doubt := _doubt(plain, resumed, found, spec):
        return Verdict(Answer.UNKNOWN, [NOT_SHOWN, doubt])
    lines = counted(found.stdout.alike, "line")
    if found.both_ended:
        said = [
            f"The job resumes properly: {lines} of stdout and {counted(len(plain.results), 'result')} match."
        ]
    else:
        said = [
            f"The job resumes properly as far as it ran: the first {lines} of stdout match.",
            "It did not end in time, so its results and later output were not checked.",
        ]
    if found.extra:
        said.append(f"Only the resumed run left {_named(found.extra)}, which was taken to be its state.")
    if found.stderr.parting:
        said.append(f"Its stderr, which is not judged, differs from line {found.stderr.alike + 1}.")
    return Verdict(Answer.RESUMES, said)


def _is_short(end: End, plain: Run, resumed: Run) -> bool:
    return end.printed < resumed.stdout.stat().st_size or any(
        end.results.get(path) != content for path, content in plain.results.items()
    )


def with_unseen_stages(verdict: Verdict, plain: Run, spec: JobSpec) -> Verdict:
    """Each stage of a job that saves itself has its own way to go wrong."""
    if verdict.answer is not Answer.RESUMES or plain.outcome or spec.snapshots or spec.runtime == VM:
        return verdict
    advice = "A later stage may resume wrongly. Check a smaller case, or give a longer --within."
    return Verdict(Answer.UNKNOWN, [*verdict.lines, advice])


def _doubt(plain: Run, resumed: Run, found: Comparison, spec: JobSpec) -> str:
    """A job that silently starts over gives the right answer too."""
    last = resumed.restores[-1]
    printed = [restored.saved.positions.stdout for restored in resumed.restores]
    if not (printed[0] < found.stdout.size or (found.both_ended and plain.results)):
        if found.both_ended:
            return "It left no results, and printed nothing after a restore."
        return (
            "It did not end in time, and no output from after a restore was compared. Give a longer --within."
        )
    if spec.snapshots:  # a restore never starts its command again
        return ""
    if (
        found.both_ended
        and printed[0]
        and len(set(printed)) == 1  # so an earlier stage may have printed all of that
        and (last.saved.exits >= COUNTED_EXITS or not plain.exits)
        and not _skipped_saved_work(plain, resumed)
    ):
        return "It printed nothing between its checkpoints, and may have started over. Print its progress."
    if any(size and (found.both_ended or size < found.stdout.size) for size in printed):
        return ""  # starting over would have repeated its output
    if not last.state:
        return "It had written no file by its last checkpoint, so it can only have started over."
    if not found.both_ended:
        return "It printed too little to show that it did not start over. Give a longer --within."
    if _skipped_saved_work(plain, resumed):
        return ""
    return "It printed nothing before its checkpoints, and may have started over. Print its progress."


def _skipped_saved_work(plain: Run, resumed: Run) -> bool:
    """Judged by its exits with 85 or, if it makes them only when they are due, by its time."""
    repeated_exits = resumed.exits - plain.exits
    if plain.exits:
        return repeated_exits < resumed.restores[-1].saved.exits / 2
    return plain.seconds > TIMED_SECONDS and resumed.seconds < QUICKER * plain.seconds


def _is_repeatable(difference: Lines, control: Comparison) -> bool:
    if difference.parting is None:
        return False
    if control.stdout.parting:
        return control.stdout.alike > difference.alike + CHANCE_LINES
    return control.both_ended or control.stdout.alike > difference.alike


def _parting(lines: Lines, other: str) -> list[str]:
    if lines.parting is None:
        return []
    texts = (shown(line.removesuffix(b"\n")) if line else "(it has ended)" for line in lines.parting)
    labelled = (f"  {label:<12}{text}" for label, text in zip(("undisturbed", other), texts, strict=True))
    return [f"Line {lines.alike + 1} of stdout:", *labelled]


def _named(paths: Sequence[bytes]) -> str:
    more = f" and {len(paths) - NAMED_RESULTS} more" if len(paths) > NAMED_RESULTS else ""
    return ", ".join(map(shown, paths[:NAMED_RESULTS])) + more
