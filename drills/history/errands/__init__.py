"""What the witness also does in some scenarios, because a scenario file has no words for it."""

from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from drills.history.errands.answers import lose_answers
from drills.history.errands.backups import take_backups
from drills.history.errands.borders import run_restricted_jobs
from drills.history.errands.decay import decay_copies, decay_every_holder
from drills.history.errands.deposing import cut_off_leaders
from drills.history.errands.fates import run_fickle_jobs
from drills.history.errands.holding import hold_jobs
from drills.history.errands.hosts import age_certificates, drain_labs, limit_hosts
from drills.history.errands.keeping import keep_files
from drills.history.errands.resuming import resume_jobs
from drills.history.errands.saving import ask_for_saves
from drills.history.errands.scene import Scene
from drills.history.errands.signals import signal_jobs
from drills.history.errands.spools import read_spools
from drills.history.errands.tokens import revoke_tokens
from drills.history.errands.vaults import read_back, rot_shelves, take_stock
from drills.history.errands.workflows import run_workflows

__all__ = ["ERRANDS", "Scene"]

ERRANDS: dict[str, list[Callable[[Scene], Coroutine[Any, Any, None]]]] = {
    "promises-reclaims": [read_spools, run_fickle_jobs],
    "promises-reboots": [read_spools, run_fickle_jobs],
    "promises-trials": [read_spools, run_fickle_jobs],
    "promises-islands": [read_spools, run_fickle_jobs],
    "promises-absences": [read_spools, run_fickle_jobs],
    "promises-lost-answers": [lose_answers],
    "promises-failing-uplink": [partial(lose_answers, early=3.0)],
    "promises-deposed": [cut_off_leaders],
    "promises-upkeep": [drain_labs, limit_hosts, age_certificates, take_backups],
    "promises-vaults": [take_stock, read_back],
    "promises-paced": [take_stock, read_back, keep_files],
    "promises-signals": [signal_jobs],
    "promises-wipes": [take_stock, read_back, keep_files],
    "promises-rot": [take_stock, read_back, keep_files, rot_shelves],
    "promises-holds": [hold_jobs],
    "promises-requests": [ask_for_saves, revoke_tokens],
    "promises-resume": [resume_jobs],
    "promises-workflows": [run_workflows],
    "promises-restricted": [run_restricted_jobs],
    "promises-decay": [decay_copies],
    "promises-stale": [decay_every_holder],
    "promises-flips": [take_stock, read_back],
    "promises-full": [take_stock],
    "promises-cold": [take_stock],
    "promises-mayhem": [take_stock],
    "promises-servers": [take_stock],
    "promises-one-broker": [take_stock],
}
