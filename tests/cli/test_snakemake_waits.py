"""What a brief step of a workflow does not wait for. `drills.bench.brief_steps` times it."""

import threading
from types import SimpleNamespace

from snakemake.scheduling.job_scheduler import JobScheduler

from snakemake_executor_plugin_tidepool import in_job, pause


def test_only_a_few_brief_jobs_are_looked_at_more_than_once_a_second():
    assert pause(jobs=1, quiet_seconds=2) == 0.1
    assert pause(jobs=1, quiet_seconds=3600) == pause(jobs=1000, quiet_seconds=0) == 1


def test_the_schedulers_timer_still_wakes_it_but_holds_up_no_exit(monkeypatch):
    monkeypatch.setattr(JobScheduler, "_schedule_reevalutation", None)  # which fails once that is renamed
    in_job._end_without_a_wait()
    woken, daemons = threading.Event(), []

    def release():
        daemons.append(threading.current_thread().daemon)
        woken.set()

    JobScheduler._schedule_reevalutation(SimpleNamespace(_open_jobs=SimpleNamespace(release=release)), 0)
    assert woken.wait(30) and daemons == [True]
