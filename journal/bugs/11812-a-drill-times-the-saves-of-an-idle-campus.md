# 11812: a drill said "the next save for ever" of a campus that had no job

State: fixed. It was the drill's fault.

**Found by** `python -m drills.run drills/scenarios/promises-servers.toml --nat 0.33 --seed 620574`, after two of its four faults on controllers.

**Cause.** Both hit west, and all 41 jobs ran on north and south. After each of the run's ten faults, every running job had saved within 3.5 s.

**Fix** (`drills/figures.py`). The report says that no job ran there. It still says "for ever" if the campus had an unfinished job, then or later.

**Test.** `test_a_controller_with_no_job_is_told_from_one_whose_jobs_never_save` in `tests/drills/test_run_figures.py`.
