/* For files that have lost their names. Process 1 leaves a link for each in the work folder: see nameless.py. */
#include <sys/syscall.h>
#include "tidepool/windows.h"

/* 'f' and a descriptor of process 1, or a closed file's kind and path, or nothing. */
static const char *way_to_nameless(dev_t dev, ino_t ino)
{
	static char way[PATH_MAX + 1];
	char name[64];

	sprintf(name, "nameless-%lu-%lu", dev, ino);
	way[max(readlink(name, way, PATH_MAX), 0L)] = 0;
	return way;
}

static int borrow_from_process_1(int number)
{
	int first = syscall(SYS_pidfd_open, 1, 0), fd = syscall(SYS_pidfd_getfd, first, number, 0);

	close(first);
	return fd;
}
