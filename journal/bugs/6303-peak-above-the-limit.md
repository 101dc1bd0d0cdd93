# 6303: `peak_memory` showed 844 MB under a limit of 100

State: fixed, for the one cause that was found.

**Found by** independent testing, once.

**Cause.** The kernel's peak for a process includes files that it has since unmapped, which the limit does not count.

**Fix.** That figure counts only up to the limit. It can still overstate a peak below that.

**Test.** `test_a_file_that_it_once_had_mapped_puts_no_peak_above_its_limit`.
