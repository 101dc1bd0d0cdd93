/* A rehearsal runs beside its job and as the same user, so it keeps nothing that the job could miss. */
#pragma once
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include "servicefd.h"

static inline bool is_rehearsal(void)
{
	return !faccessat(get_service_fd(IMG_FD_OFF), "rehearsal", F_OK, 0);
}

/* The job has the very same devices and read-only mounts. */
static inline bool is_also_the_jobs(int file)
{
	struct statfs mount;
	struct stat its;

	return is_rehearsal() && !fstat(file, &its) && !fstatfs(file, &mount) && (S_ISCHR(its.st_mode) || mount.f_flags & 1);
}

static inline int shrink_pipe(int pipe)
{
	static char unread[1 << 16];
	int size = 0, reader;

	if (!ioctl(pipe, FIONREAD, &size) && size && (reader = do_open_proc(PROC_SELF, O_RDONLY | O_NONBLOCK, "fd/%d", pipe)) >= 0) {
		while (read(reader, unread, sizeof(unread)) > 0) {}
		close(reader);
	}
	return -(fcntl(pipe, F_SETPIPE_SZ, PAGE_SIZE) < 0);
}
