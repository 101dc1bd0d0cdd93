"""A small run in which every promise holds, and a forgery of it for each check to catch."""

import pytest
from click.testing import CliRunner
from msgspec import json, structs

from drills.history import admission, disruption, links, output, reach, resume, saved, upkeep, usage, vault
from drills.history.__main__ import main
from drills.history.checks import PROMISES, breaches
from drills.history.evidence import Evidence
from drills.history.testimony import (
    WITNESS_FILE,
    Attempt,
    Backup,
    Cancelled,
    Certificates,
    Charged,
    Copy,
    Decay,
    Drain,
    Hold,
    Listing,
    ReadBack,
    Refusal,
    Resumed,
    Rot,
    Shelved,
    Signalled,
    Stock,
    Story,
    Survey,
    Unanswered,
)
from drills.jobs import standard
from drills.record import (
    RECORD_FILE,
    Answer,
    Begin,
    Crash,
    Fault,
    History,
    Links,
    NodeEntry,
    Output,
    Status,
    Submit,
)
from drills.scenario import MB, Action
from drills.trace import Task

TEXTS = [
    "start job=1 epoch=1 checkpoint=0",
    "step epoch=1 time=1.2",
    "step epoch=1 time=1.4",
    "start job=1 epoch=2 checkpoint=2",
    "step epoch=2 time=22",
    "step epoch=2 time=22.2",
]
SITE = NodeEntry("site", "site", "north", None, 0, "", "")
LINES_BY_CHECKPOINT = [0, 2, 3, 5, 6]  # the last is the job's end


def chained(texts):
    link, lines = "", []
    for text in texts:
        link = standard.link(link, text)
        lines.append(f"{text} {link}\n".encode())
    return lines


LINES = chained(TEXTS)
STDOUT = b"".join(LINES)


def heads(number):
    return (len(b"".join(LINES[: LINES_BY_CHECKPOINT[number]])), f"digest{number}"), (0, "")


def copy(number):
    return Copy("1", number, "", heads(number), LINES[LINES_BY_CHECKPOINT[number] - 1].split()[-1].decode())


def status(at, number, epoch=1, saved_at=None, **changes):
    view = {
        "state": "running",
        "reason": "",
        "epoch": epoch,
        "host": "a1" if epoch == 1 else "d1",
        "saved_checkpoint": number,
        "saved_at": saved_at or at - 0.5,
        "at_risk_seconds": at - (saved_at or at - 0.5),
        "holders": [{"host": "b1"}, {"host": "c1"}],
        "output": heads(number),
        "output_bytes": heads(number)[0][0],
        "ended_at": None,
    }
    return Status(at - 0.1, "1", view | changes, at=at)


def instance(epoch, host, resumed_from, saved_checkpoint, on_trial=False):
    return {
        "epoch": epoch,
        "host": host,
        "resumed_from": resumed_from,
        "saved_checkpoint": saved_checkpoint,
        "on_trial": on_trial,
        "started_at": 1 if epoch == 1 else 21,
        "ended_at": 21 if epoch == 1 else 30,
        "ended": "its host was lost",
    }


def read(at, since, until, final=False):
    start, end = heads(since)[0][0], heads(until)[0][0]
    return Output(at - 0.1, "1", start, STDOUT[start:end], end, final, at=at)


def listed(job, name, state="cancelled"):
    return {"id": job, "name": name, "state": state}


def fault(at, action, node, begins=True):
    return Fault(begins, action, "test", (node,), at=at)


def sound_run():
    nodes = [NodeEntry(f"broker{n}", "broker", "north", None, 0, "", "") for n in (1, 2, 3)]
    nodes += [NodeEntry(name, "host", "north", name[0], 1, "", "") for name in ("a1", "b1", "b2", "c1", "d1")]
    return {
        "begin": Begin("test", 1, 30, "", nodes, {}, at=0),
        "submit": Submit(0, "ada", "batch0", "standard", (), "1", ["1"], "", at=0.5),
        "first save": status(2, 1),
        "survey": Survey(2.2, "b1", "1", [copy(1)], at=2.3),
        "first save again": status(2.6, 1, saved_at=1.5),
        "first read": read(2.7, 0, 1),
        "leader dies": fault(3, Action.KILL, "broker1"),
        "lost answer": Attempt(2.9, "w1", None, "unknown", at=3.1),
        "repeat": Attempt(4, "w1", "2", at=5),
        "leader returns": fault(9, Action.KILL, "broker1", begins=False),
        "second save": status(6, 2),
        "second read": read(7, 1, 2),
        "refusal": Attempt(7, "w2", None, "overloaded", "The queue is full.", at=7.1),
        "cancel": Cancelled("2", at=12),
        "runner dies": fault(20, Action.KILL, "a1"),
        "third save": status(23, 3, epoch=2),
        "end": status(30, 4, epoch=2, state="succeeded", saved_checkpoint=3, holders=[], ended_at=30),
        "last read": read(31, 2, 4, final=True),
        "history": History("1", [instance(1, "a1", 0, 2), instance(2, "d1", 2, 3)], at=32),
        "answer": Answer("1", "", at=33),
        "ada's jobs": Listing("ada", [listed("1", "standard", "succeeded")], at=34),
        "admin's jobs": Listing("admin", [listed("2", "w1")], at=34),
    }


def evidence(changes):
    entries = sound_run() | changes
    stdout = entries.pop("stdout", STDOUT)
    return Evidence(filter(None, entries.values()), {"1": stdout})


def held_by(*hosts):
    return {"second save": status(6, 2, holders=[{"host": host} for host in hosts])}


def on_disk(*copies, at=2.3):
    return {"survey": Survey(at - 0.1, "b1", "1", list(copies), at=at)}


def second_instance(*arguments):
    return {"history": History("1", [instance(1, "a1", 0, 2), instance(*arguments)], at=32)}


def printed(*texts):
    return {"stdout": b"".join(chained(texts))}


def admin_has(*jobs):
    return {"admin's jobs": Listing("admin", list(jobs), at=34)}


def empty_after_a_cut(at):
    return {"cut": fault(at, Action.POWER_OFF, "c1"), "survey": Survey(10, "c1", None, [], at=11)}


def churn(at, host):
    return {"churn": Fault(True, Action.PAUSE, "churn", (host,), at=at)}


def with_sentinels(kind):
    return {"begin": structs.replace(sound_run()["begin"], sentinels=kind)}


def called(scenario):
    return {"begin": structs.replace(sound_run()["begin"], scenario=scenario)}


def drained(host, emptied=None, is_listed=True):
    return {"drain": Drain((host,), 10, emptied, is_listed, at=25)}


def backed_up(outputs, problem=""):
    return {"backup": Backup(10, problem, outputs, at=11)}


def certificates(*still_old):
    return {"certificates": Certificates(1, list(still_old), at=60)}


def copy_on(host):
    return {"holder": Survey(19, host, "1", [copy(2)], at=19.1)}


def rescue(saved_at):
    """Checkpoint 1 is a draft, and so is 2 until it is saved."""
    return {
        "first save": None,
        "first save again": None,
        "nothing saved": status(saved_at + 0.1, 0, holders=[]),
        "second save": status(saved_at + 0.3, 2, saved_at=saved_at),
    }


def shelved(*brokers):
    return {"shelved": Shelved(6, "1", list(brokers), at=6.1)}


def stock(lacking=(), surplus=(), is_last=True):
    return {"stock": Stock(35, is_last, 1, list(lacking), list(surplus), at=36)}


def rotted(broker, job="1"):
    return {"rot": Rot(f"ada/jobs/{job}", [broker], at=5)}


def vault_hit(action, lasts, exit_at=None, code=1):
    return {
        "runner returns": fault(30, Action.KILL, "a1", begins=False),
        "vault hit": fault(40, action, "broker2"),
        "vault mended": fault(40 + lasts, action, "broker2", begins=False),
        "exit": exit_at and Crash("broker2", code, at=exit_at),
        "after the hit": Attempt(41, "w4", "4", at=42),
        "after the exit": Attempt(56, "w5", "5", at=57),
    } | admin_has(listed("2", "w1"), listed("4", "w4"), listed("5", "w5"))


def decayed(host, job="1", at=2):
    return {"decay": Decay(host, job, at=at)}


def charged(seconds):
    return {"usage": Charged({"ada": seconds}, at=35)}


def sized(state):
    return {"submit": structs.replace(sound_run()["submit"], tasks=(Task(30, state),))}


def runner_had(action, at, lasts):
    """In place of its death."""
    return {"runner dies": fault(at, action, "a1"), "back": fault(at + lasts, action, "a1", begins=False)}


def held(*statuses):
    return {"hold": Hold(10, "1", 11, at=19)} | dict(enumerate(statuses, 100))


def campus_cut(at):
    return {"runner dies": Fault(True, Action.CUT_OFF, "north", ("a1",), at=at)}


def carried(link, share, since, budget=10e6):
    """So much of its budget, inwards, for 10 s."""
    samples = {n: Links({link: (0, int(n * share * budget))}, at=since + n) for n in range(11)}
    return samples | {"begin": structs.replace(sound_run()["begin"], budgets={link: budget})}


UPKEEP = (
    called("promises-upkeep")
    | drained("b2", emptied=12)
    | backed_up({"1": b"".join(LINES[:3])})
    | certificates("b2")  # which never restarted
)
RUNNER_AS_HOLDER = status(
    20.5, 2, saved_at=5.5, state="restoring", host=None, holders=[{"host": "a1"}, {"host": "b1"}]
)
LATE_SAVE = {"second save": status(9, 2)}
DAMAGED = Copy("1", 1, "block 0 fails its hash")
ROTTEN_FOR_A_MINUTE = decayed("b1", at=-59) | on_disk(structs.replace(DAMAGED, number=2), at=10)
NO_MORE_SAVES = {"second save": status(6, 1, saved_at=1.5), "third save": None, "end": None}
ONE_MACHINE = {
    "begin": structs.replace(BEGIN := sound_run()["begin"], nodes=[*BEGIN.nodes, SITE]),
    "controller dies": fault(3.01, Action.KILL, "site"),
    "controller returns": fault(9, Action.KILL, "site", begins=False),
}
LONG_AT_WORK = printed(*TEXTS[:5], "step epoch=2 time=29.5")
HELD = {"answer": None, "end": status(30, 3, epoch=2, state="held", reason="Every copy is gone.")}
FORGERIES = {
    saved.two_labs_hold_each_save: [
        held_by("b1"),
        held_by("b1", "b2"),
        held_by("a1", "b1"),
        held_by(),
        held_by() | decayed("c1"),
        held_by("b1") | decayed("c1", job="7"),
        held_by("b1") | decayed("c1", at=-59),
        held_by("b1") | decayed("b1"),
        held_by() | {"wipe": fault(3, Action.WIPE, "b1")},
        {"second save": RUNNER_AS_HOLDER},
        {"later": status(20.5, 2, saved_at=5.5, holders=RUNNER_AS_HOLDER.view["holders"])},
        {
            "later": structs.replace(
                RUNNER_AS_HOLDER, view=RUNNER_AS_HOLDER.view | {"holders": [{"host": "a1"}]}
            )
        },
    ],
    saved.status_never_goes_back: [{"stale": status(8, 1)}, {"stale": status(25, 3, epoch=1)}],
    saved.a_number_names_one_checkpoint: [{"other": status(8, 2, output=((9, "other"), (0, "")))}],
    saved.unsaved_work_is_shown_at_risk: [
        {"reset by a draft": status(15, 2, saved_at=5.5, at_risk_seconds=1)},
        {"counted from a late save": status(19, 1, saved_at=18.9)},
    ],
    saved.every_copy_verifies: [
        on_disk(copy(1), DAMAGED),
        on_disk(DAMAGED) | decayed("c1"),
        on_disk(DAMAGED) | decayed("b1", at=3),
        held_by("c1", "d1") | on_disk(DAMAGED, at=10),
    ],
    saved.holders_have_their_copies: [
        on_disk(),
        on_disk(DAMAGED),
        on_disk(copy(2)),
        on_disk(copy(1), at=10),
        on_disk(structs.replace(copy(1), heads=heads(2))),
        {"survey": Survey(10, "c1", None, [], at=11)},
        {"survey": Survey(10, "c1", None, [], unchanged_since=11, at=11)},
        held_by("b1", "d1") | {"survey": Survey(10, "c1", None, [], unchanged_since=2.3, at=11)},
        held_by("b1", "d1") | empty_after_a_cut(at=3),
        on_disk() | decayed("c1"),
        on_disk(at=10),
        held_by("c1", "d1") | on_disk(at=10) | {"named again": status(11, 3, saved_at=8)},
        on_disk(at=5.7)
        | {"struck off": status(15, 2, saved_at=5.5, holders=[{"host": "c1"}, {"host": "d1"}])},
        held_by("c1", "d1") | on_disk(at=5.4),
        held_by("c1", "d1") | on_disk(at=5.6) | {"uncommitted": status(5.8, 1, saved_at=1.5)},
        ROTTEN_FOR_A_MINUTE,
        ROTTEN_FOR_A_MINUTE | sized(128 * MB),
        ROTTEN_FOR_A_MINUTE | sized(129 * MB) | decayed("b1", at=-1799),
    ],
    resume.instances_resume_from_the_latest_save: [
        second_instance(2, "d1", 1, 3),
        second_instance(2, "d1", 3, 3),
        {"history": History("1", [instance(1, "a1", 0, 1), instance(2, "d1", 1, 3)], at=32)},
    ],
    resume.only_a_save_is_resumed_from: [{"second save": status(22, 1, epoch=2)}],
    resume.jobs_see_the_checkpoint_that_was_shown: [
        printed(*TEXTS[:3], "start job=1 epoch=2 checkpoint=1"),
        printed(*TEXTS[:2], *TEXTS[3:]),
        second_instance(2, "d1", 2, 3, True),
    ],
    resume.jobs_get_the_right_answer: [{"answer": Answer("1", "it ended as failed", at=33)}],
    resume.a_signalled_job_is_restored: [
        {"signal": Signalled("7", 1, "SIGTERM", *end, at=9)}
        for end in [("succeeded", "1\n"), ("succeeded", ""), ("failed", "2\n")]
    ],
    resume.a_cancelled_job_keeps_its_latest_save: [
        {"resumed": Resumed("7", b"ab", *rest, at=9)}
        for rest in [(b"a", b"c", b"abc", ""), (b"ab", b"c", b"ac", ""), (b"ab", b"c", b"abc", "8 failed")]
    ],
    output.output_is_one_unbroken_chain: [
        {"stdout": b"".join(LINES[:2] + LINES[1:])},
        {"stdout": b"".join(LINES[:1] + LINES[2:])},
    ],
    output.epochs_take_turns: [printed(*TEXTS, TEXTS[1]), printed(*TEXTS, TEXTS[3])],
    output.an_epoch_has_one_runner: [{"other": status(8, 2, host="b2")}],
    output.a_held_job_commits_nothing: [
        held(status(12, 2, saved_at=5.5)),
        held(status(12, 2, state="held"), status(14, 3, state="held")),
    ],
    output.readers_see_the_final_bytes: [
        {"second read": structs.replace(read(7, 1, 2), data=b"from a stale instance")},
        {"second read": read(7, 1, 2, final=True)},
        {"stdout": b"".join(LINES[:5])},
    ],
    output.output_never_shrinks: [{"stale": read(9, 0, 1)}],
    output.output_is_tied_to_the_state_on_disk: [on_disk(structs.replace(copy(1), chain=copy(2).chain))],
    admission.a_key_gives_one_job: [
        {"again": Attempt(8, "w1", "3", at=9)},
        {"again": Attempt(8, "w3", "2", at=9)},
    ],
    admission.acknowledged_jobs_exist: [
        admin_has(),
        {"gone": Refusal("/v1/jobs/1", "not_found", "No such job.", at=9)},
    ],
    admission.no_other_jobs_exist: [
        admin_has(listed("2", "w1"), listed("3", "w1")),
        admin_has(listed("2", "w1"), listed("3", "w2")),
    ],
    admission.refusals_have_a_true_reason: [
        {"refusal": Attempt(7, "w2", None, "overloaded", "", at=7.1)},
        {"refusal": Attempt(7, "w2", None, "HTTP 500", "Oops", at=7.1)},
        {"again": Attempt(8, "w1", None, "overloaded", "The queue is full.", at=9)},
    ],
    admission.an_end_is_final: [
        {"again": status(31, 3, epoch=2)},
        {"again": status(31, 4, epoch=2, state="failed")},
        admin_has(listed("2", "w1", "queued")),
    ],
    admission.every_job_finishes: [{"answer": None}, HELD, HELD | {"wipe": fault(24, Action.WIPE, "b1")}],
    admission.the_pool_answers_in_the_end: [{"gave up": Unanswered("listings", at=150)}],
    admission.no_node_ends_by_itself: [
        {"crash": Crash("b2", 1, at=9)},
        {"crash": Crash("b2", 1, at=9), "full": fault(8, Action.FILL_DISK, "b2")},
        {"crash": Crash("broker2", 1, lost_its_vault=True, at=9)},
        vault_hit(Action.KILL_VAULT, 5, exit_at=46),
    ],
    disruption.service_returns_in_time: [
        {"repeat": Attempt(4, "w1", "2", at=8.5)},
        LATE_SAVE,
        NO_MORE_SAVES,
        NO_MORE_SAVES | {"end": sound_run()["end"]},
        LATE_SAVE | ONE_MACHINE,
        LATE_SAVE
        | ONE_MACHINE
        | {"leader dies": Fault(True, Action.POWER_OFF, "cut", ("broker1", "site"), at=3)}
        | {"controller dies": None},
        LATE_SAVE | churn(2, "b2"),
        LATE_SAVE | with_sentinels("standard"),
        LATE_SAVE | with_sentinels("another"),
        vault_hit(Action.PAUSE_VAULT, 22, exit_at=55) | {"after the exit": Attempt(56, "w5", "5", at=61)},
    ],
    disruption.no_healthy_job_is_interrupted: [
        {"runner dies": None},
        {"runner dies": None} | held(),
        {"runner dies": None} | decayed("b1"),
        {"runner dies": None} | decayed("a1", at=-45),
        campus_cut(at=-270),
        runner_had(Action.PAUSE, at=2, lasts=0.1),
        runner_had(Action.PAUSE, at=20, lasts=0.1),
        runner_had(Action.PAUSE, at=10, lasts=5),
        runner_had(Action.KILL, at=-4, lasts=1),
        runner_had(Action.PAUSE, at=2, lasts=5) | {"leader returns": None},
    ],
    usage.usage_is_the_time_that_jobs_ran: [charged(33), charged(0) | LONG_AT_WORK],
    links.links_keep_to_their_budgets: [
        carried("north", 1.01, since=20),
        carried("north", 2, since=20, budget=1e6),
        carried("north", 1.01, since=5),  # as a broker returns
        carried("north", 1.5, since=5)
        | {"leader dies": fault(3, Action.PAUSE, "broker1")}
        | {"leader returns": fault(9, Action.PAUSE, "broker1", begins=False)},
        carried("a", 1.01, since=5),
        carried("a", 1.01, since=20, budget=1e5),
    ],
    upkeep.drained_hosts_get_nothing: [
        drained("b2", is_listed=False),
        drained("d1"),
        drained("b1", emptied=12),
        drained("a1", emptied=12) | {"still there": status(15, 2)},
    ],
    upkeep.backups_have_all_that_was_shown: [
        backed_up({}),
        backed_up({"1": b"".join(LINES[:2])}),
        backed_up({"1": STDOUT.upper()}),
        backed_up({"1": STDOUT}, "A file fails its hash."),
    ],
    upkeep.old_certificates_are_renewed: [certificates("broker1")],
    vault.a_majority_has_what_was_shown: [
        shelved("broker2"),
        shelved("broker2") | rotted("broker2"),
        shelved("broker2") | rotted("broker3", job="21"),
    ],
    vault.files_are_read_back_the_same: [
        {"read back": ReadBack(35, "broker1", "1", STDOUT[:-1], "", at=36)},
        {"read back": ReadBack(35, "broker1", "1", STDOUT, "its result has changed", at=36)},
    ],
    vault.level_vaults_lack_nothing: [
        stock([("broker1", "1")], is_last=False),
        stock([("broker1", "1")]) | rotted("broker1"),
    ],
    vault.only_what_is_referred_to_is_kept: [
        stock(surplus=[("broker1", "1")]),
        {"story": Story("sharing", "The inputs were gone.", at=9)},
    ],
    vault.a_broker_ends_with_its_vault: [
        vault_hit(Action.KILL_VAULT, 5),
        vault_hit(Action.KILL_VAULT, 5, exit_at=40.1, code=0),
        vault_hit(Action.PAUSE_VAULT, 22),
        vault_hit(Action.PAUSE_VAULT, 5, exit_at=44),
    ],
    reach.the_run_met_what_it_is_for: [
        *(called(f"promises-{name}") for name in ("vaults", "frozen", "holds", "decay", "long-cut")),
        called("promises-deposed"),
        called("promises-rescues") | rescue(saved_at=5),
        called("promises-large-copies") | copy_on("b2"),
        UPKEEP | drained("b2"),
        UPKEEP | {"backup": None},
        UPKEEP | {"leader returns": None},
    ],
}
INNOCENT = {
    "as it is": {},
    "a slow answer that was true when asked": {"slow": structs.replace(status(8, 1, saved_at=1.5), sent=2)},
    "a copy replaced by a newer one": on_disk(copy(2), at=4),
    "a holder that was replaced before its disk was read": held_by("b1", "d1")
    | {"survey": Survey(10, "c1", None, [], unchanged_since=11, at=11)},
    "a holder that was replaced before its power was cut": held_by("b1", "d1") | empty_after_a_cut(at=9.5),
    "a late save whose holder was paused by churn": LATE_SAVE | churn(2, "b1"),
    "a drain, a backup and a renewal": UPKEEP,
    "a draft that is saved and then resumed from": called("promises-rescues") | rescue(saved_at=20.2),
    "a restore on a holder": called("promises-large-copies") | copy_on("d1"),
    "nothing more at risk after the last step": {"late": status(29, 3, 2, saved_at=22.5, at_risk_seconds=0)},
    "a former runner that becomes a holder": {"later": RUNNER_AS_HOLDER},
    "a segment whose other copy has rotted": shelved("broker2") | rotted("broker3"),
    "rot that nobody has found yet": stock([("broker1", "1")], is_last=False) | rotted("broker1"),
    "a job read back": {"read back": ReadBack(35, "broker1", "1", STDOUT, "", at=36)},
    "a broker that ends with its vault": vault_hit(Action.KILL_VAULT, 5, exit_at=40.1),
    "a broker that waits 15 s for its vault": vault_hit(Action.PAUSE_VAULT, 22, exit_at=55),
    "a vault's short pause": vault_hit(Action.PAUSE_VAULT, 5),
    "a job restored after a signal": {"signal": Signalled("7", 1, "SIGTERM", "succeeded", "2\n", at=9)},
    "a link that is all but full": carried("north", 0.99, since=20),
    "a charge for the time that the job ran": charged(29),
    "a node that stops on damaged settings": {"flip": fault(8, Action.FLIP_BITS, "b2")}
    | {"crash": Crash("b2", 1, at=9)},
    "a slow look that began before the next save": {"survey": Survey(3, "b1", "1", [copy(1)], at=5.7)},
    "a cancelled job that is resumed": {"resumed": Resumed("7", b"ab", b"ab", b"c", b"abc", "", at=9)},
    "a machine with a broker and a controller": ONE_MACHINE,
    "a runner that was given up while it was paused": runner_had(Action.PAUSE, at=15, lasts=5.5),
    "damage of less than a minute ago": ROTTEN_FOR_A_MINUTE | decayed("b1", at=-58),
    "damage to a large copy, of less than half an hour ago": ROTTEN_FOR_A_MINUTE
    | sized(129 * MB)
    | decayed("b1", at=-1798),
    "a burst on a thin uplink": carried("north", 1.5, since=20, budget=1e6),
    "a holder that was replaced while a status was on its way": held_by("c1", "d1") | on_disk(at=10),
    "a damaged copy, struck off": called("promises-decay") | decayed("b1") | on_disk(DAMAGED) | held_by("c1"),
    "a held job": called("promises-holds") | held(status(12, 2, state="held"), status(14, 2, state="held")),
    "a job taken from a campus after five minutes": called("promises-long-cut") | campus_cut(at=-290),
    "a wiped holder": on_disk() | {"wipe": fault(2.1, Action.WIPE, "b1")},
    "a holder that becomes the runner": {
        "restored": status(22, 2, epoch=2, saved_at=5.5, holders=[{"host": "d1"}, {"host": "c1"}])
    },
    "a job held because every copy was wiped": HELD
    | {host: fault(24, Action.WIPE, host) for host in ("b1", "c1")},
}


@pytest.mark.parametrize("changes", INNOCENT.values(), ids=INNOCENT)
def test_a_sound_run_passes(changes):
    assert breaches(evidence(changes)) == {}


def test_every_check_has_a_forgery():
    assert set(FORGERIES) == {check for checks in PROMISES.values() for check in checks}


@pytest.mark.parametrize(
    ("check", "changes"), [(check, changes) for check, each in FORGERIES.items() for changes in each]
)
def test_a_forgery_is_caught(check, changes):
    assert check in breaches(evidence(changes))


@pytest.mark.parametrize(
    ("changes", "code", "said"),
    [
        ({}, 0, "P1 Saved     held"),
        (held_by("b1", "b2"), 1, "P1 Saved     BROKEN"),
        ({"ada's jobs": None, "admin's jobs": None}, 1, "No witness saw this run to its end"),
    ],
)
def test_the_command_gives_the_verdict(tmp_path, changes, code, said):
    for entry in evidence(changes).entries:
        is_testimony = isinstance(entry, Attempt | Cancelled | Listing | Survey)
        with (tmp_path / (WITNESS_FILE if is_testimony else RECORD_FILE)).open("ab") as file:
            file.write(json.encode(entry) + b"\n")
    result = CliRunner().invoke(main, [str(tmp_path)])
    assert (result.exit_code, said in result.output) == (code, True)


@pytest.mark.parametrize(
    ("runner", "holders", "is_sound"),
    [("b1", ["a1", "c1"], True), ("d1", ["a1", "c1"], False), ("b1", ["c1"], False), ("b1", ["a1"], False)],
)
def test_a_save_that_is_first_seen_after_its_holder_took_the_job_over(runner, holders, is_sound):
    late = status(22, 2, epoch=2, host=runner, holders=[{"host": host} for host in holders])
    assert is_sound != any(saved.two_labs_hold_each_save(evidence({"second save": late})))


@pytest.mark.parametrize(
    ("holder", "was_read", "is_sound"), [("d1", True, True), ("d1", False, False), ("b1", True, False)]
)
def test_a_holder_may_have_been_replaced_by_a_save_that_only_a_reader_saw(holder, was_read, is_sound):
    changes = on_disk(at=8) | {"second save": None, "second read": read(7, 1, 2) if was_read else None}
    changes["third save"] = status(23, 3, epoch=2, holders=[{"host": holder}, {"host": "c1"}])
    assert is_sound != any(saved.holders_have_their_copies(evidence(changes)))


@pytest.mark.parametrize(
    ("why", "full_brokers", "written_at", "is_sound"),
    [("disk", 2, 20, True), ("disk", 1, 20, False), ("disk", 2, 13, False), ("lost", 2, 20, False)],
)
def test_a_loss_to_a_full_disk_is_recorded_when_the_ledger_writes_again(
    why, full_brokers, written_at, is_sound
):
    nodes = ("a1", "broker2", "broker3")[: 1 + full_brokers]
    changes = {
        "runner dies": Fault(True, Action.FILL_DISK, "test", nodes, at=10),
        "room": Fault(False, Action.FILL_DISK, "test", nodes, at=12),
        "written": Attempt(11, "w3", "3", at=written_at),
        "history": History("1", [instance(1, "a1", 0, 2) | {"ended": why}, instance(2, "d1", 2, 3)], at=32),
    }
    assert is_sound != any(disruption.no_healthy_job_is_interrupted(evidence(changes)))


@pytest.mark.parametrize(
    ("job", "after_save", "is_sound"), [(None, 0.04, True), (None, 0.06, False), ("1", 0.001, False)]
)
def test_only_a_disk_that_another_machine_read_is_allowed_that_machines_clock(job, after_save, is_sound):
    at = 5.5 + after_save
    survey = Survey(at, "b1", job, [copy(1)], unchanged_since=None if job else at, at=at)
    assert is_sound != any(saved.holders_have_their_copies(evidence({"survey": survey})))


@pytest.mark.parametrize(("returned_at", "is_sound"), [(1.1, True), (0.9, False)])
def test_an_instance_that_was_granted_while_its_host_was_being_killed_dies_too(returned_at, is_sound):
    changes = {"runner dies": fault(0.8, Action.KILL, "a1")}
    changes["runner returns"] = fault(returned_at, Action.KILL, "a1", begins=False)
    assert is_sound != any(disruption.no_healthy_job_is_interrupted(evidence(changes)))
