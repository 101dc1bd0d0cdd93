# 506: with no controller, `status` counted dead holders as copies

State: fixed.

Found by independent testing of the clients and the web page.

**How it showed.** With no controller for their campus, dead holders were two copies in reach, a stranded job named no hosts, and `fetch --checkpoint` waited without a word. A job that was over listed holders.

**Cause.** A job's view read a host's last reported state. `hosts` and the overview already allowed for a missing controller.

**Fix.** All three now use `Dispatcher.state_as_known`. A stranded job names its holders when no controller can. A wanted checkpoint says that no controller serves its campus, so the client
gives up after 10 s with that reason. A job that is over has no holders in the API, where only the command and the page used to hide them.

**Not reproduced.** A job with `retries = 0` that ran three times. Fourteen failing jobs on three labs of two hosts, singly and six at once, each ran twice.
By reading, a third run needs a second failure in the same lab or on a host that has been found at fault, and docs/scheduling.md says that such a job is tried until it has failed in a second lab.

**Cost.** `fetch --checkpoint` and `rerun --resume` no longer wait out a long absence of all controllers.

**Tests.** `tests/broker_core/test_core_unknowns.py`.
