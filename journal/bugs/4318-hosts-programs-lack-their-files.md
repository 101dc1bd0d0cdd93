# 4318: the host's pdflatex, Mono and Maxima failed in the sandbox

State: fixed.

**Found by.** Independent testing of programs.

**How it showed.** The first two failed for want of their files. Maxima was held for memory.

**Cause.** Debian keeps parts of them in `/etc` and `/var/lib`. GCL sizes its heap by `sysinfo`, which tells of the whole host.

**Fix.** The sandbox shows those folders, and those of some like programs. `GCL_MEM_MULTIPLE` defaults to the share of the job.

**Cost.** One more mount for each that is installed. The list is still of names, since `/etc` also has what an owner keeps private.

**Test.** `test_the_hosts_programs_find_their_files_in_etc_and_var`, where they are installed.
