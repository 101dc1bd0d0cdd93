"""The record of a small run in which every promise holds, and ways to change it."""

from msgspec import structs

from drills.history.evidence import Evidence
from drills.history.testimony import (
    Attempt,
    Backup,
    Cancelled,
    Certificates,
    Charged,
    Copy,
    Decay,
    Drain,
    Fate,
    Hold,
    Listing,
    Notified,
    Printed,
    Rot,
    Shelved,
    Stock,
    Survey,
)
from drills.jobs import standard
from drills.record import (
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
from drills.scenario import Action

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
        "exit_code": None,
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
SECOND_SAVE_ROTTEN = on_disk(structs.replace(DAMAGED, number=2), at=10)
NO_MORE_SAVES = {"second save": status(6, 1, saved_at=1.5), "third save": None, "end": None}
ONE_MACHINE = {
    "begin": structs.replace(BEGIN := sound_run()["begin"], nodes=[*BEGIN.nodes, SITE]),
    "controller dies": fault(3.01, Action.KILL, "site"),
    "controller returns": fault(9, Action.KILL, "site", begins=False),
}
LONG_AT_WORK = printed(*TEXTS[:5], "step epoch=2 time=29.5")
HELD = {"answer": None, "end": status(30, 3, epoch=2, state="held", reason="Every copy is gone.")}


def unchanged(*times):
    """The same run by a job under snapshots. Its lines are as long as ever, so the statuses still fit."""
    texts = [f"step time={at} nonce=".ljust(len(text), "0") for at, text in zip(times, TEXTS, strict=True)]
    lines = chained(texts)
    stdout = b"".join(lines)
    reads = {
        name: structs.replace(entry, data=stdout[entry.offset : entry.length])
        for name, entry in sound_run().items()
        if isinstance(entry, Output)
    }
    first = structs.replace(copy(1), chain=lines[1].split()[-1].decode(), epoch=1)
    return reads | {"stdout": stdout} | on_disk(first)


UNCHANGED = unchanged(1.1, 1.2, 1.4, 21.5, 22, 22.2)
UNREAD = {"first read": None, "second read": None}
# The history names checkpoint 2, and the job goes on from the memory of checkpoint 1.
_FIRST_LINES = UNCHANGED["stdout"].splitlines(keepends=True)
_REDONE = unchanged(1.1, 1.2, 21.3, 21.5, 22, 22.2)
OLDER_MEMORY = UNCHANGED | {"stdout": b"".join(_FIRST_LINES[:3] + _REDONE["stdout"].splitlines(True)[2:])}
OLDER_MEMORY_AND_OUTPUT = _REDONE | UNREAD
# Epoch 1 runs on after checkpoint 2, and its work is committed once epoch 2 has the job. The chain is whole.
STALE_COMMIT = unchanged(1.1, 1.2, 1.4, 6.0, 6.2, 22.2)


def spooled(*lost, host="d1", action=Action.RECLAIM):
    """What both instances printed. The first also printed a line at each of those times, which was lost."""
    texts = [f"step job=1 step={n} code=0 time={at}" for n, at in enumerate((1.1, 1.2, 19.9, 21.5, 22, 22.2))]
    lines = [line.decode() for line in chained(texts)]
    thrown_away = "".join(f"step job=1 step=3 time={at} link\n" for at in lost)
    return {
        "stdout": "".join(lines).encode(),
        "leader dies": None,
        "runner dies": fault(20, action, "a1"),
        "first spool": Printed("a1", 0, "".join(lines[:3]) + thrown_away, at=21),
        "second spool": Printed(host, 1, "".join(lines[3:]), at=23),
        "fate": Fate("1", "succeeded", 0, lines[-1], at=33),
        "notice": Notified("1.end", "1", "succeeded", "", at=31),
    }


def erased(*hosts):
    begin = sound_run()["begin"]
    nodes = [structs.replace(node, is_erased=node.name in hosts) for node in begin.nodes]
    return {"begin": structs.replace(begin, nodes=nodes)}


def adopted_with(*hosts):
    """Checkpoint 2 is a1's draft, and is saved only once d1 runs from it on trial."""
    trial = instance(2, "d1", 2, 3) | {"from_draft": True}
    return {
        "history": History("1", [instance(1, "a1", 0, 1), trial], at=32),
        "second save": status(22, 2, epoch=2, holders=[{"host": host} for host in hosts]),
    }
