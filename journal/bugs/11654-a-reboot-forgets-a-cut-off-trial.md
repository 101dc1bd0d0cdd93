# 11654: a reboot of a cut-off campus forgot its trials

State: fixed. It cost time, and no answer.

**Found by** the fault simulation's check of lost work, with `--long-jobs`.

**Cause.** A trial that began with no broker is known only to its controller and its hosts, in memory. Once all of them had restarted, its parked capture was of an epoch that nobody had heard of.

**Fix.** The parked note has the sealed line too. The agent's next run lists it, and a controller hands it in as it would any host's.

**Cost.** A field in the note, which 0.6.0 neither writes nor needs.

**Test.** `tests/site/test_carried_output.py`: a trial that only its campus knew of outlasts a reboot of that whole campus.
