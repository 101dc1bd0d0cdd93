/* Part of mem.c. See windows.h. */
#include <libgen.h>
#include <sys/vfs.h>
#include "tidepool/windows.h"

#define MOVE_AND_KEEP (MREMAP_MAYMOVE | 4) /* MREMAP_DONTUNMAP */
#define LONGEST_WINDOW (512UL << 30)
#define MOST_REBUILT (2UL << 30)

static struct closed_file *closed_files;
static struct window {
	struct window *next;
	struct closed_file *file;
	int pid;
	unsigned long code, start, length, offset, readable;
} *windows;

struct closed_file *closed_file_shown_as(dev_t dev, ino_t ino)
{
	struct closed_file *file = closed_files;

	while (file && (file->shown.st_dev != dev || file->shown.st_ino != ino))
		file = file->next;
	return file;
}

struct closed_file *closed_file(dev_t dev, ino_t ino, char kind, const char *path)
{
	struct closed_file *file;

	for (file = closed_files; file; file = file->next)
		if (file->dev == dev && file->ino == ino)
			return file;
	if (!(file = xmalloc(sizeof(*file))))
		return NULL;
	*file = (struct closed_file){ closed_files, dev, ino, .kind = kind, .path = xstrdup(path), .reached = -1 };
	file->shown = (struct stat){ .st_dev = dev, .st_ino = ino, .st_mode = S_IFREG | 0700, .st_uid = getuid(), .st_gid = getgid() };
	if (!file->path || (file->stand_in = memfd_create(kind == 'm' ? path : "rebuilt", MFD_CLOEXEC)) < 0)
		return NULL;
	if (kind == 'm' && (ftruncate(file->stand_in, 1) || fstat(file->stand_in, &file->shown))) /* CRIU fills no empty one */
		return NULL;
	return closed_files = file;
}

int stand_in_for(struct closed_file *file, struct vma_area *area, int *fd)
{
	if (!file || !(area->vmst = xmalloc(sizeof(*area->vmst))))
		return -1;
	*area->vmst = file->shown;
	close_safe(fd);
	return (*fd = dup(file->stand_in)) < 0 ? -1 : 0;
}

/* A call that breaks off leaves the process in an unknown state, so CRIU dies, and process 1 ends the job. */
static long call_for(const struct window *it, int number, long a, long b, long c, long d, long e)
{
	cleanup_free struct parasite_ctl *control = compel_prepare_noctx(it->pid);
	long result;

	BUG_ON(!control);
	compel_infect_ctx(control)->syscall_ip = it->code;
	BUG_ON(compel_syscall(control, number, &result, a, b, c, d, e, 0));
	return errno = result < 0 ? -result : 0, result;
}

/* Maps the file's own page that lies under the mapping's first. The job's copy of it steps aside meanwhile. */
static long map_again(const struct window *it, const VmaEntry *e)
{
	long aside, again;

	if (e->flags & MAP_LOCKED && call_for(it, __NR_munlock, e->start, PAGE_SIZE, 0, 0, 0))
		return -1;
	if (e->flags & MAP_SHARED) {
		again = call_for(it, __NR_mremap, e->start, 0, PAGE_SIZE, MREMAP_MAYMOVE, 0);
	} else if ((again = aside = call_for(it, __NR_mremap, e->start, PAGE_SIZE, PAGE_SIZE, MOVE_AND_KEEP, 0)) >= 0) {
		again = call_for(it, __NR_mremap, e->start, PAGE_SIZE, PAGE_SIZE, MOVE_AND_KEEP, 0);
		BUG_ON(call_for(it, __NR_mremap, aside, PAGE_SIZE, PAGE_SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, e->start) < 0);
	}
	BUG_ON(e->flags & MAP_LOCKED && call_for(it, __NR_mlock, e->start, PAGE_SIZE, 0, 0, 0) && e->prot);
	return errno = -again, again;
}

static bool can_read(int memory, unsigned long at)
{
	char byte;

	return pread(memory, &byte, 1, at) == 1;
}

/* Until it passes the file's end, which nothing else shows. */
static int widen(struct window *it, int memory)
{
	struct statfs room;

	for (long moved; can_read(memory, it->start + it->length - PAGE_SIZE); it->start = moved, it->length *= 8) {
		it->readable = it->length, errno = EFBIG;
		if (it->length >= LONGEST_WINDOW || (moved = call_for(it, __NR_mremap, it->start, it->length, it->length * 8, MREMAP_MAYMOVE, 0)) < 0)
			return -1;
	}
	for (unsigned long step = it->length / 2; step >= PAGE_SIZE; step /= 2)
		if (it->readable + step < it->length && can_read(memory, it->start + it->readable + step - PAGE_SIZE))
			it->readable += step;
	if (it->file->kind == 't' && !statfs(dirname(strdupa(it->file->path)), &room) && room.f_blocks && !room.f_bavail)
		return errno = ENOSPC, -1; /* so a hole could not be read either */
	return 0;
}

static int rebuild_from(const struct window *it, int memory)
{
	static char part[1 << 17];

	if (it->offset + it->readable > MOST_REBUILT)
		return errno = EFBIG, -1;
	for (unsigned long done = 0, size; (size = min(it->readable - done, sizeof(part))); done += size)
		if (pread(memory, part, size, it->start + done) != size || pwrite(it->file->stand_in, part, size, it->offset + done) != size)
			return -1;
	return 0;
}

static int open_window(int pid, unsigned long code, struct closed_file *file, const VmaEntry *e)
{
	struct window *it = xmalloc(sizeof(*it));
	int memory = open_proc(pid, "mem"), failed;

	if (!it || memory < 0 || !code)
		return -1;
	*it = (struct window){ windows, file, pid, code, .length = PAGE_SIZE, .offset = e->pgoff };
	if (!(failed = (long)(it->start = map_again(it, e)) < 0)) {
		windows = it;
		if (it->offset && e->flags & MAP_SHARED && !call_for(it, __NR_remap_file_pages, it->start, PAGE_SIZE, 0, 0, MAP_NONBLOCK))
			it->offset = 0;
		file->reached = it->offset;
		failed = call_for(it, __NR_mprotect, it->start, PAGE_SIZE, PROT_READ, 0, 0) || widen(it, memory) ||
			 (file->kind == 'h' && rebuild_from(it, memory));
	}
	if (failed)
		pr_perror("Cannot read all of %s, which is mapped and was deleted", file->path);
	close(memory);
	return -failed;
}

/* Where a call's two instructions may stand for a moment: not in the page that steps aside. */
static unsigned long place_for_code(struct vm_area_list *vmas, unsigned long aside)
{
	struct vma_area *vma;

	list_for_each_entry(vma, &vmas->h, list)
		if (vma->e->prot & PROT_EXEC && vma_area_is_private(vma, kdat.task_size))
			for (unsigned long at = vma->e->start; at < vma->e->end; at += PAGE_SIZE)
				if (at != aside)
					return at;
	return 0;
}

int open_windows(int pid, struct vm_area_list *vmas)
{
	struct closed_file *file;
	struct vma_area *vma;

	list_for_each_entry(vma, &vmas->h, list) {
		VmaEntry *e = vma->e;

		if (!(e->status & (VMA_FILE_PRIVATE | VMA_FILE_SHARED)) || !(file = closed_file_shown_as(vma->vmst->st_dev, vma->vmst->st_ino)))
			continue;
		if ((e->flags & MAP_SHARED && e->fdflags == O_RDWR ? 0 : e->pgoff) < file->reached && open_window(pid, place_for_code(vmas, e->start), file, e))
			return -1;
	}
	return 0;
}

void close_windows(void)
{
	for (; windows; windows = windows->next)
		BUG_ON(call_for(windows, __NR_munmap, windows->start, windows->length, 0, 0, 0));
}
