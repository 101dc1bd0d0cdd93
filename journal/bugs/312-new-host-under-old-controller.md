# 312: a new host under a controller of 0.3.0 ran jobs and saved none

State: fixed.

**Found by.** The upgrade drill, whose failing order was then deleted.

**Cause.** A runner lists its captures as `in_memory`, which that controller does not read.

**Fix.** Such a controller's welcome has no `deputy_within`, which every later one sends. A host that gets one reports itself unfit, with the
reason, refuses candidates, and gives up the instances that it has. It still keeps and serves copies. The next welcome of a newer controller undoes
this. A new field would not have done: a controller of f0639de can save, and would not have sent it.

**Given up.** Writing the capture to the runner's disk, as 0.3.0 did, would have kept jobs running. But a capture is only lent to the store, which
can write drafts alone, and that path would have served one release.

**The drill.** `--hosts-first` is back. It first demanded a save of every job after every step. Now a job must save or be waiting for a host, and all must
save once the controllers are new.

**Cost.** If every host is upgraded before its controller, no job runs until that is too. If an old deputy takes over a campus with new hosts, their
jobs lose the work since their last save.

**The native module.** An agent loaded it at its first capture, so one whose package was upgraded meanwhile ran newer C under older Python. It now loads it as
it starts. The programs that run inside a sandbox are still read for each job, so the manual's order stays: stop the agent, then install.

**Tests.** `tests/host/test_old_controller.py` and `tests/host/test_upgrade_under_an_agent.py`. The drill passed hosts first from 0.3.0: all five long jobs waited
once the last lab was new, and resumed under the new controllers.
