"""For each check, changes to the sound run that it must catch."""

from msgspec import structs

from drills.history import (
    account,
    admission,
    borders,
    dependencies,
    disruption,
    lines,
    links,
    output,
    reach,
    requests,
    resume,
    saved,
    upkeep,
    usage,
    vault,
)
from drills.history.testimony import (
    AskedSave,
    Attempt,
    Fate,
    Gathered,
    Marked,
    Notified,
    ReadBack,
    Refusal,
    Resumed,
    Revoked,
    Sighting,
    Signalled,
    Story,
    Survey,
    Unanswered,
)
from drills.history.unchanged import (
    saved_work_is_never_done_again,
    work_is_committed_by_the_instance_of_its_time,
)
from drills.record import (
    Answer,
    Crash,
    Erred,
    Fault,
    History,
)
from drills.scenario import Action
from tests.history.sound_run import (
    DAMAGED,
    HELD,
    LATE_SAVE,
    LINES,
    LONG_AT_WORK,
    NO_MORE_SAVES,
    OLDER_MEMORY_AND_OUTPUT,
    ONE_MACHINE,
    RUNNER_AS_HOLDER,
    SECOND_SAVE_ROTTEN,
    STALE_COMMIT,
    STDOUT,
    TEXTS,
    UPKEEP,
    admin_has,
    adopted_with,
    backed_up,
    called,
    campus_cut,
    carried,
    certificates,
    charged,
    churn,
    copy,
    copy_on,
    decayed,
    drained,
    empty_after_a_cut,
    erased,
    fault,
    heads,
    held,
    held_by,
    instance,
    listed,
    on_disk,
    printed,
    read,
    rescue,
    rotted,
    runner_had,
    second_instance,
    shelved,
    sound_run,
    spooled,
    status,
    stock,
    unchanged,
    vault_hit,
    with_sentinels,
)

GATHERED = Gathered("9", "", "held", False, 5, 6, ["a", "b"], [["a", "b"]] * 2, at=9)

ASKED = AskedSave(5, "1", 1, 0, STDOUT[:20], 2, 20, at=6)
REVOKED = Revoked("eve", True, False, ["user.add", "token.issue", "token.revoke"], at=9)

MARKED = Marked(["8", "9"], ["south"], ["mark"], "", at=9)

FORGERIES = {
    lines.only_adopted_instances_commit: [spooled(host="b2")],
    account.each_repeated_step_has_a_cause: [
        spooled(20.1),
        spooled(20.1, action=Action.SHUT_DOWN),
        spooled(20.1) | {"a stranger dies": fault(20.5, Action.KILL, "b2")},
        spooled(20.1) | {"runner dies": None},
    ],
    lines.the_end_is_the_committed_lines: [
        spooled() | {"fate": Fate("1", *end, at=33)}
        for end in (("failed", 3, None), ("succeeded", 0, "another line\n"), ("succeeded", 0, None))
    ],
    lines.only_the_committed_end_is_notified: [
        spooled() | {"notice": None},
        spooled() | {"notice": Notified("1.end", "1", "succeeded", "", at=25)},
        spooled() | {"trial's": Notified("1.early", "1", "failed", "exited with code 3", at=31)},
    ],
    usage.a_discarded_trial_is_not_charged: [spooled() | charged(29)],
    lines.a_save_outlasts_a_reboot_of_all: [erased("b1", "c1")],
    borders.restricted_bytes_stay_on_their_campuses: [
        {"marked": MARKED, "seen": Sighting("a1", where, what, at=5)}
        for where, what in (("disk", "mark"), ("memory", "mark"), ("log", "9"), ("relay ", "8"))
    ],
    borders.marked_jobs_get_the_right_answer: [{"marked": Marked(["8"], [], [], "it failed", at=9)}],
    saved.two_labs_hold_each_save: [
        held_by("b1"),
        held_by("b1", "b2"),
        held_by("a1", "b1"),
        adopted_with("d1", "b1"),
        adopted_with("a1"),
        held_by(),
        held_by() | decayed("c1"),
        held_by("b1") | decayed("c1", job="7"),
        held_by("b1") | decayed("c1", at=-59),
        held_by("b1") | decayed("c1", at=0.9),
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
        {"reset by a draft": status(15, 2, saved_at=5.5, at_risk_seconds=1)}
        | {"pause": fault(8, Action.PAUSE, "a1"), "wake": fault(10, Action.PAUSE, "a1", begins=False)},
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
        SECOND_SAVE_ROTTEN | decayed("b1", at=-59),
        SECOND_SAVE_ROTTEN | decayed("b1", at=0.9),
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
    dependencies.a_child_waits_for_its_parents_and_their_reruns: [
        {"gathered": structs.replace(GATHERED, **change)}
        for change in [{"problem": "it is held"}, {"state_after_failure": "running"}, {"started_at": 4}]
    ],
    dependencies.a_child_reads_its_parents_committed_results: [
        {"gathered": structs.replace(GATHERED, **change)}
        for change in [{"parent_was_removed": True}, {"read": []}, {"read": [["a", "b"], ["a", "c"]]}]
    ],
    requests.an_asked_save_has_all_earlier_work: [
        {"asked": structs.replace(ASKED, **change)} for change in [{"committed": 19}, {"live": b"lost"}]
    ],
    requests.a_token_works_until_it_is_revoked: [
        {"revoked": structs.replace(REVOKED, **change)} for change in [{"worked": False}, {"works": True}]
    ],
    requests.the_audit_log_has_each_act_once: [
        {"revoked": structs.replace(REVOKED, acts=acts)} for acts in [REVOKED.acts[:2], REVOKED.acts * 2]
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
        {"error": Erred("b2", "Job 7: Unexpected error while moving a copy", at=9)},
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
        carried("north", 1.01, since=20, budget=1e6),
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
    saved_work_is_never_done_again: [OLDER_MEMORY_AND_OUTPUT],
    work_is_committed_by_the_instance_of_its_time: [STALE_COMMIT, unchanged(1.1, 1.2, 1.4, 21.5, 22, 31)],
    output.a_save_is_made_by_its_runner: [on_disk(structs.replace(copy(3), epoch=1), at=24)],
    reach.the_run_met_what_it_is_for: [
        *(called(f"promises-{name}-snapshots") for name in ("storm", "power-off", "stampede")),
        *(
            called(f"promises-{name}")
            for name in ("vaults", "frozen", "holds", "decay", "long-cut", "restricted", "reboots", "islands")
        ),
        called("promises-deposed"),
        called("promises-rescues") | rescue(saved_at=5),
        called("promises-large-copies") | copy_on("b2"),
        called("promises-relays"),
        called("promises-bases"),
        called("promises-savers"),
        called("promises-vms"),
        UPKEEP | drained("b2"),
        UPKEEP | {"backup": None},
        UPKEEP | {"leader returns": None},
    ],
}
