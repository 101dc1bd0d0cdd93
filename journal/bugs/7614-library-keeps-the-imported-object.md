# 7614: what a module gives a library on import is parted from the module's variable

State: fixed. Found by independent testing of connectors.

**Seen.** A module logs into its own `StringIO`. In a call, the variable is the caller's copy, and the handler still writes to the one that the job's import made.

**Cause.** A module's state replaces its variables.

**First fix.** The caller names the variables whose values a logger holds: handlers, filters and their attributes. The job gives its loggers the new values of those. Handlers of files and queues stay the job's own.

**Left by that.** Any other library. The job could redirect every reference to the old value, but cannot tell whether the caller changed that value or bound the name to another.

**Tests.** `test_a_call_gives_what_it_would_at_home[held by a library]`, and the case `[held by another library]`.

**Ended by [comparing](../executor-compares.md).** The job compares each variable with the caller's. If one differs and anything else still holds its old value, the call fails and names it. Loggers are no exception now.
