# 105: an unexpected error about one job ended the whole node

State: partly fixed.

**Found by.** Independent testing, as what turned 103 and 104 into outages: the job went to the next node at no cost to its retries, and
ended that one too.

**Cause.** The rule was that our own bugs stop the process. All of an agent's tasks are in one task group, so a bug in one job's capture
took the other jobs and every copy on the host with it.

**Fix in the agent.** `host/mishaps.py` surrounds all work for one job: its instance's tasks and removal, transfers, exports, and the
verifying, writing and deleting of its copies, at the agent's start too. The error is logged, and counted in `tidepool hosts`. An instance
ends as a fault of its host, and a transfer as broken. An error in the core is wrapped as `CoreFailed`, which nothing contains, since the
core is shared and may be half changed. So do errors in the shared memory budget and in trimming the store.

**Fix in the controller.** `site/mishaps.py` takes an error in reconciling a job, or in a host's report about it. The job rests, twice as
long each time, and is held as `pool_error` at the third since its last save. That is safe because a controller has only soft state, and the
broker checks every change. After an error in what jobs share, such as granting links, the process drops its connections and builds all of that state again, after 0.2 s, and up to 60 s if that repeats.
An error at its start still ends it. The test is in `tests/server/test_controller_sockets.py`. The fault simulation fails on a
contained error. `Replicas._choose` lost a thin uplink in the rounding of an absurd one and divided by zero; its divisor now has a floor.

**Fix in the broker.** An error in the core's tick, or in dispatching, ended the broker, and then each that took over. Now it ends only the term, since the core may be half changed (`broker/chores.py`). The chore that failed rests for 2 s,
twice as long each time up to 10 minutes, and `tidepool brokers` warns of it. A chore is not about one job, so none is held, and a dispatcher that always fails starts nothing. A tick that came just after a request's fault also ended the broker, and no longer does. The tests are the last two of `tests/server/test_group_commit.py`.

**Why a fault of the host.** A first design gave the outcome a new flag and held the job at its third error. That holds sound jobs on a host
whose own installation is broken, and changes the protocol. The health record already tells a broken host from a job that fails everywhere,
rests the first and holds the second. Anyone may read a host's reason, so it names only the exception's type.

**So that it hides nothing.** Every contained error is logged with the words `Unexpected error`. The real drills, the history checker and
the tests' pools fail on them, as they did on a node's end.

**Also.** `_read_ending` now takes a guest's ending that is not UTF-8 for none. An error in the task that sends the checkpoint signal, which nobody retrieved, now ends the instance.

**Cost.** A job that trips a bug rests up to six hosts, for new jobs only, before it is held. `Vitals` and `HostInfo` have a new field,
which older nodes ignore. A job whose every transfer trips a bug runs on unsaved, as with any transfer that keeps breaking, and is not held.

**Test.** `tests/host/test_agent_errors.py` and `tests/site/test_site_errors.py`.

The expected failure for what is left is in `tests/host/test_agent_errors.py`.

## Errors in the agent's core

**Fix.** What the core decides for one instance changes only that instance. An error there now ends it as a fault of its host, and the agent keeps its other jobs and its copies. The simulation still stops at one.

## Attempt

That containment does not reach the counts of capacity, the lists of copies, or an error that comes again while the instance is ended. The expected failure now puts its error outside the contained part, and the agent still stops.
To go on from there could vouch for a copy that is gone, while a new agent verifies them all.

## The agent begins afresh

**Fix.** Outside the service, such an error left the host and its copies out of the pool until somebody came. The agent now executes itself anew after 2 s, under the same pid (`node/running.py`). It first kills its children, since a core that fails for good cannot end its jobs.
Under systemd it exits as before, as only a new start lends it the rights for BPF.

**Rejected, on paper.** To build everything again in the same process, as the controller does, would leave the old run's threads writing to the store.

**Wrong turn.** It first repeated its own command line. In a local pool that is the launcher's, which then failed.

**What is left.** The host's jobs are interrupted, and go back to their checkpoints if the core cannot take a last capture.

**Test.** `tests/acceptance/test_broken_agents.py`, on a real pool.
