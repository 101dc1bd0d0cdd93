"""Every check, under the promise that it guards."""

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
    unchanged,
    upkeep,
    usage,
    vault,
)
from drills.history.evidence import Check, Evidence

PROMISES: dict[str, list[Check]] = {
    "P1 Saved": [
        saved.two_labs_hold_each_save,
        saved.status_never_goes_back,
        saved.a_number_names_one_checkpoint,
        saved.every_copy_verifies,
        saved.holders_have_their_copies,
        lines.a_save_outlasts_a_reboot_of_all,
    ],
    "P2 Resume": [
        resume.instances_resume_from_the_latest_save,
        resume.only_a_save_is_resumed_from,
        resume.jobs_see_the_checkpoint_that_was_shown,
        unchanged.saved_work_is_never_done_again,
        resume.jobs_get_the_right_answer,
        resume.a_signalled_job_is_restored,
        resume.a_cancelled_job_keeps_its_latest_save,
    ],
    "P3 Output": [
        output.output_is_one_unbroken_chain,
        output.epochs_take_turns,
        unchanged.work_is_committed_by_the_instance_of_its_time,
        output.a_save_is_made_by_its_runner,
        output.an_epoch_has_one_runner,
        output.a_held_job_commits_nothing,
        output.readers_see_the_final_bytes,
        output.output_never_shrinks,
        output.output_is_tied_to_the_state_on_disk,
    ],
    "Trials": [
        lines.only_adopted_instances_commit,
        lines.the_end_is_the_committed_lines,
        lines.only_the_committed_end_is_notified,
        usage.a_discarded_trial_is_not_charged,
    ],
    "Work": [account.each_repeated_step_has_a_cause],
    "P4 Admission": [
        admission.a_key_gives_one_job,
        admission.acknowledged_jobs_exist,
        admission.no_other_jobs_exist,
        admission.refusals_have_a_true_reason,
        admission.an_end_is_final,
    ],
    "Dependencies": [
        dependencies.a_child_waits_for_its_parents_and_their_reruns,
        dependencies.a_child_reads_its_parents_committed_results,
    ],
    "Campuses": [borders.restricted_bytes_stay_on_their_campuses, borders.marked_jobs_get_the_right_answer],
    "Requests": [
        requests.an_asked_save_has_all_earlier_work,
        requests.a_token_works_until_it_is_revoked,
        requests.the_audit_log_has_each_act_once,
    ],
    "Progress": [
        admission.every_job_finishes,
        admission.the_pool_answers_in_the_end,
        admission.no_node_ends_by_itself,
        disruption.service_returns_in_time,
        disruption.no_healthy_job_is_interrupted,
    ],
    "At risk": [saved.unsaved_work_is_shown_at_risk],
    "Usage": [usage.usage_is_the_time_that_jobs_ran],
    "Links": [links.links_keep_to_their_budgets],
    "Upkeep": [
        upkeep.drained_hosts_get_nothing,
        upkeep.backups_have_all_that_was_shown,
        upkeep.old_certificates_are_renewed,
    ],
    "Vault": [
        vault.a_majority_has_what_was_shown,
        vault.files_are_read_back_the_same,
        vault.level_vaults_lack_nothing,
        vault.only_what_is_referred_to_is_kept,
        vault.a_broker_ends_with_its_vault,
    ],
    "Reach": [reach.the_run_met_what_it_is_for],
}


def breaches(run: Evidence) -> dict[Check, list[str]]:
    """Only the checks that fail."""
    found = {check: list(check(run)) for checks in PROMISES.values() for check in checks}
    return {check: findings for check, findings in found.items() if findings}
