"""The paths that every job sees, on any host."""

WORK = "/work"
OWN_SOFTWARE = "/software"
TMP, SHARED_MEMORY = SCRATCH = "/tmp", "/dev/shm"
SOFTWARE = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc/alternatives", "/etc/ld.so.cache")
