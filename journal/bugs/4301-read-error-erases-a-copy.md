# 4301: a passing read error made a holder erase a sound copy

State: fixed.

**Found by.** Independent testing of software and data.

**How it showed.** Both holders started once while a record gave EIO. A held job was then lost for good.

**Cause.** A version whose record could not be read claimed no slots, so `_load` punched out its pages. EIO on a record or a page also
counted as proven rot: the version was never read again, and a newer one or the sweep of remains deleted it. Bug 318 had mended only the
other errors.

**Fix.** Such a version claims every slot until its record has been read. One that is set aside is read again. After an error, only the
ledger ends it. Wrong bytes count as proof at the second reading, or when a newer version is stored. `known.json` and `written.json` are
read three times before they count as damaged.

**Cost.** An unreadable copy keeps its space, with the dead space around it, until the ledger has outlived it. A damaged small file delays
the start by 1.1 s.

**Test.** `tests/checkpoint/test_passing_read_errors.py` fails each read in turn.
`test_a_copy_that_met_an_io_error_is_kept_and_served_without_a_restart` runs whole agents.

**Elsewhere.** `os.path.lexists` answers "no" to any error. So a read error could give a VM no results, and leave a folder unemptied. Both now
raise it. `test_results_that_cannot_be_read_are_not_taken_for_none` shows the first.
