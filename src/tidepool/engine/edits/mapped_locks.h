/* Part of files-reg.c. Opens a locked file once for all its mappings and descriptors. See init/locks.py. */
#include <sys/file.h>
#include "tidepool/rehearsals.h"

static struct lock_row { long pid, use, file, flags, is_flock, type, start, length; } *lock_rows, *lock_rows_end;
static struct { mutex_t turn; int stored[]; } *locked_files;

static int read_mapped_locks(void)
{
	int table = openat(get_service_fd(IMG_FD_OFF), "mapped-locks", O_RDONLY);
	long count = table < 0 ? 0 : lseek(table, 0, SEEK_END) / sizeof(*lock_rows), size = count * sizeof(*lock_rows);

	if (table < 0)
		return -(errno != ENOENT);
	lock_rows = xmalloc(size + 1), locked_files = shmalloc(sizeof(*locked_files) + count * sizeof(int));
	if (!lock_rows || !locked_files || pread(table, lock_rows, size, 0) != size)
		return -1;
	mutex_init(&locked_files->turn);
	memset(locked_files->stored, 0, count * sizeof(int));
	for (lock_rows_end = lock_rows; lock_rows_end < lock_rows + count; lock_rows_end++)
		if (lock_rows_end->file < 0 || lock_rows_end->file >= count)
			return -1;
	return close(table);
}

/* A `use` is a mapping's address, or a descriptor's complement. */
static struct lock_row *first_lock_of(int pid, long use)
{
	for (struct lock_row *row = lock_rows; row < lock_rows_end; row++)
		if (row->pid == pid && row->use == use)
			return row;
	return NULL;
}

/* A memfd that is opened again for writing cannot be run, so CRIU has its own way with those. */
static int open_as_its_descriptors(const struct lock_row *row, struct file_desc *of, int fresh)
{
	u32 flags = row->flags & ~(O_NOFOLLOW | O_TMPFILE | O_TRUNC);

	if (row->flags >= 0 && of->ops->type != FD_TYPES__MEMFD)
		return do_open_proc(PROC_SELF, flags, "fd/%d", fresh);
	return row->flags < 0 || row->use < 0 ? dup(fresh) : memfd_open(of, &flags, false);
}

static int lock_and_store(const struct lock_row *first, int file)
{
	int failed = file < 0, place;

	for (const struct lock_row *row = first; !failed && row < lock_rows_end && row->pid == first->pid && row->use == first->use; row++)
		failed = is_also_the_jobs(file) ? 0 :
			 row->is_flock ? flock(file, LOCK_NB | (row->type == F_WRLCK ? LOCK_EX : LOCK_SH)) :
					 fcntl(file, F_OFD_SETLK, &(struct flock){ row->type, SEEK_SET, row->start, row->length });
	if (failed)
		pr_perror("Cannot lock a mapped file again");
	place = failed ? -1 : fdstore_add(file);
	close_safe(&file);
	return place;
}

/* Returns `fresh`, or closes it and returns the open file that has the locks. */
int with_its_locks(int pid, long use, struct file_desc *of, int fresh)
{
	struct lock_row *row = first_lock_of(pid, use);
	struct stat wanted, got;
	int *stored, file;

	if (!row || fresh < 0)
		return fresh;
	mutex_lock(&locked_files->turn);
	if (!*(stored = locked_files->stored + row->file))
		*stored = lock_and_store(row, open_as_its_descriptors(row, of, fresh)) + 1;
	mutex_unlock(&locked_files->turn);
	file = *stored ? fdstore_get(*stored - 1) : -1;
	if (row->type == F_UNLCK && !fstat(fresh, &wanted) && !fstat(file, &got) && (wanted.st_dev != got.st_dev || wanted.st_ino != got.st_ino))
		return close(file), fresh; /* a host's file may be mapped from the copy that came along */
	if (use < 0 && lseek(file, lseek(fresh, 0, SEEK_CUR), SEEK_SET) < 0)
		close_safe(&file);
	close(fresh);
	return file;
}
