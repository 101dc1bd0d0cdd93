/* Part of files-reg.c. CRIU opens all of a process's mapped files before it maps any. Past half of the limit on
 * descriptors, the restorer gets their paths instead, in one memfd, and opens each when its turn comes. */
#include <sys/resource.h>

int open_later_if_many(int pid, struct vma_area *vma)
{
	static struct vma_area *last;
	struct stat opened, named;
	char path[PATH_MAX];
	struct rlimit most;
	int file = vma->e->fd, paths;

	if (!(vma->e->status & (VMA_FILE_PRIVATE | VMA_FILE_SHARED)) || getrlimit(RLIMIT_NOFILE, &most) || file < (long)most.rlim_cur / 2 ||
	    first_lock_of(pid, vma->e->start) || read_fd_link(file, path, sizeof(path)) < 0 || fstat(file, &opened) || stat(path, &named) ||
	    named.st_ino != opened.st_ino || named.st_dev != opened.st_dev)
		return 0;
	if ((paths = last ? last->e->fd : memfd_create("paths", 0)) < 0)
		return -1;
	if (last)
		last->e->status &= ~VMA_CLOSE;
	last = vma;
	vma->e->status |= VMA_BY_PATH | VMA_CLOSE, vma->e->fd = paths, vma->e->shmid = lseek(paths, 0, SEEK_CUR);
	filemap_ctx_init(false);
	return -(write(paths, path, strlen(path) + 1) != strlen(path) + 1 || close(file));
}
