/* A program may still give a name to a file from O_TMPFILE, but not to one that was made and deleted. */
#include "fdstore.h"

#define MOST_UNNAMED 64 /* CRIU's store of descriptors holds a few hundred, and has other uses */

/* The kernel calls such a file "#" and its inode. Returns 1 for any other, or if the file system has none. */
static int make_unnamed(char *path, struct file_remap *remap, GhostFileEntry *saved)
{
	static int count;
	char *slash = strrchr(path, '/');
	int file, failed;

	if (!S_ISREG(saved->mode) || slash[1] != '#' || !isdigit(slash[2]) || !pages_by_agent() || count++ >= MOST_UNNAMED)
		return 1;
	*slash = 0;
	file = open(path, O_TMPFILE | O_WRONLY, 0600);
	*slash = '/';
	if (file < 0)
		return 1;
	failed = pages_fill_file(PAGES_DELETED, saved->ino, saved->dev, file) || fchmod(file, saved->mode) ||
		 (remap->stored = fdstore_add(file) + 1) <= 0 || mknod(path, S_IFREG, 0); /* for CRIU to remove */
	close(file);
	return -failed;
}

static int open_unnamed(struct reg_file_info *it, int (*open_as_saved)(int, struct reg_file_info *, void *), void *flags)
{
	struct reg_file_info own = *it; /* which all the processes share */
	char way[32];
	int stored = fdstore_get(it->remap->stored - 1), file;

	if (stored < 0)
		return -1;
	it->rfe->flags &= ~O_NOFOLLOW;
	sprintf(own.path = way, "fd/%d", stored);
	file = open_as_saved(open_pid_proc(getpid()), &own, flags);
	close(stored);
	return file;
}
