/* For files that have lost their names. Process 1 leaves a link for each in the work folder: see nameless.py. */
#include <sys/syscall.h>

/* Returns 'f' with a descriptor of process 1, 's' with an id for shared memory, or 0. */
static char way_to_nameless(dev_t dev, ino_t ino, unsigned long *number)
{
	char name[64], way[32] = {};

	sprintf(name, "nameless-%lu-%lu", dev, ino);
	*number = readlink(name, way, sizeof(way) - 1) > 0 ? strtoul(way + 1, NULL, 10) : 0;
	return way[0];
}

static int borrow_from_process_1(int number)
{
	int first = syscall(SYS_pidfd_open, 1, 0), fd = syscall(SYS_pidfd_getfd, first, number, 0);

	close(first);
	return fd;
}
