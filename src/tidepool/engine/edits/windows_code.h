/* Part of mem.c. See windows.h. */
#include <libgen.h>
#include <sys/prctl.h>
#include <sys/vfs.h>
#include "tidepool/windows.h"

#define MOVE_AND_KEEP (MREMAP_MAYMOVE | 4) /* MREMAP_DONTUNMAP */
#define LONGEST_WINDOW (512UL << 30)
#define MOST_REBUILT (2UL << 30)
#define UNANSWERED 2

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

int call_in(int pid, unsigned long code, int number, const long *a, long *result)
{
	cleanup_free struct parasite_ctl *control = compel_prepare_noctx(pid);

	if (!control)
		return -1;
	compel_infect_ctx(control)->syscall_ip = code;
	return compel_syscall(control, number, result, a[0], a[1], a[2], a[3], a[4], a[5]);
}

/* A call that breaks off leaves the mappings in an unknown state, so CRIU dies, and process 1 ends the job. */
#define call_for(it, number, ...) call_or_die(it, number, (long[6]){ __VA_ARGS__ })
static long call_or_die(const struct window *it, int number, const long *arguments)
{
	long result = -1;

	BUG_ON(call_in(it->pid, it->code, number, arguments, &result));
	return errno = result < 0 ? -result : 0, result;
}

/* Maps the file's own page that lies under the mapping's first. The job's copy of it steps aside meanwhile. */
static long map_again(const struct window *it, const VmaEntry *e)
{
	long aside, again;

	if (e->flags & MAP_LOCKED && call_for(it, __NR_munlock, e->start, PAGE_SIZE))
		return -1;
	if (e->flags & MAP_SHARED) {
		again = call_for(it, __NR_mremap, e->start, 0, PAGE_SIZE, MREMAP_MAYMOVE);
	} else if ((again = aside = call_for(it, __NR_mremap, e->start, PAGE_SIZE, PAGE_SIZE, MOVE_AND_KEEP)) >= 0) {
		again = call_for(it, __NR_mremap, e->start, PAGE_SIZE, PAGE_SIZE, MOVE_AND_KEEP);
		BUG_ON(call_for(it, __NR_mremap, aside, PAGE_SIZE, PAGE_SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, e->start) < 0);
		if (again >= 0 && (aside = call_for(it, __NR_mremap, again, PAGE_SIZE, PAGE_SIZE, MOVE_AND_KEEP)) >= 0)
			call_for(it, __NR_munmap, aside, PAGE_SIZE); /* and with it all ties to the job's own pages */
	}
	BUG_ON(e->flags & MAP_LOCKED && call_for(it, __NR_mlock, e->start, PAGE_SIZE) && e->prot);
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
		if (it->length >= LONGEST_WINDOW || (moved = call_for(it, __NR_mremap, it->start, it->length, it->length * 8, MREMAP_MAYMOVE)) < 0)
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
		failed = call_for(it, __NR_mprotect, it->start, PAGE_SIZE, PROT_READ) || widen(it, memory) ||
			 (file->kind == 'h' && rebuild_from(it, memory));
	}
	if (failed)
		pr_perror("Cannot read all of %s, which is mapped and was deleted", file->path);
	close(memory);
	return -failed;
}

/* Where a call's two instructions may stand for a moment: not in the page that steps aside. */
unsigned long place_for_code(struct vm_area_list *vmas, unsigned long aside)
{
	struct vma_area *vma;

	list_for_each_entry(vma, &vmas->h, list)
		if (vma->e->prot & PROT_EXEC && vma_area_is_private(vma, kdat.task_size))
			for (unsigned long at = vma->e->start; at < vma->e->end; at += PAGE_SIZE)
				if (at != aside)
					return at;
	return 0;
}

/* The kernel joins two neighbouring pages that are otherwise alike only if they are of one open file. */
static int can_be_joined(struct window *it, long both)
{
	static const int advice[] = { MADV_NORMAL, MADV_DOFORK, MADV_DODUMP, MADV_NOHUGEPAGE };
	char link[80];

	call_for(it, __NR_mprotect, both, 2 * PAGE_SIZE, PROT_READ);
	for (int i = 0; i < ARRAY_SIZE(advice); i++)
		call_for(it, __NR_madvise, both, 2 * PAGE_SIZE, advice[i]);
	sprintf(link, "/proc/%d/map_files/%lx-%lx", it->pid, both, both + 2 * PAGE_SIZE);
	return readlink(link, &(char){ 0 }, 1) > 0;
}

static int is_mapped_through(struct window *it, const VmaEntry *e, int descriptor)
{
	long page = map_again(it, e), both = page < 0 ? -1 : call_for(it, __NR_mremap, page, PAGE_SIZE, 2 * PAGE_SIZE, MREMAP_MAYMOVE);
	int flags = MAP_FIXED | (e->flags & (MAP_SHARED | MAP_PRIVATE | MAP_NORESERVE)), is_joined = 0;

	for (int rights = 0; both >= 0 && !is_joined && rights <= PROT_WRITE; rights += PROT_WRITE) /* it may have been writable */
		is_joined = call_for(it, __NR_mmap, both + PAGE_SIZE, PAGE_SIZE, rights, flags, descriptor, e->pgoff + PAGE_SIZE) >= 0 &&
			    can_be_joined(it, both);
	BUG_ON(page >= 0 && call_for(it, __NR_munmap, both < 0 ? page : both, PAGE_SIZE << (both >= 0)));
	return both < 0 ? -1 : is_joined;
}

static int are_of_one_file(int pid, struct vm_area_list *vmas, const VmaEntry *low, const VmaEntry *high)
{
	struct window it = { .pid = pid, .code = place_for_code(vmas, low->start) };
	long gap = high->pgoff - low->pgoff, page, wide, other = -1, is_joined = -1;

	if (gap < 0)
		return are_of_one_file(pid, vmas, high, low);
	if ((page = map_again(&it, low)) < 0)
		return -1;
	it.code = place_for_code(vmas, high->start);
	if ((wide = call_for(&it, __NR_mremap, page, PAGE_SIZE, gap + 2 * PAGE_SIZE, MREMAP_MAYMOVE)) >= 0) {
		BUG_ON(gap && call_for(&it, __NR_munmap, wide, gap));
		page = wide + gap, other = map_again(&it, high);
	}
	if (other >= 0) {
		BUG_ON(call_for(&it, __NR_mremap, other, PAGE_SIZE, PAGE_SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, page) < 0);
		call_for(&it, __NR_mprotect, page, 2 * PAGE_SIZE, low->flags & MAP_SHARED ? PROT_NONE : PROT_WRITE);
		is_joined = can_be_joined(&it, page);
	}
	BUG_ON(call_for(&it, __NR_munmap, page, PAGE_SIZE << (wide >= 0)));
	return is_joined;
}

/* Under Yama a process must let the job's others reach it, as every restored one does. */
static bool lets_others_borrow(int owner)
{
	FILE *maps = fopen_proc(owner, "maps");
	struct window it = { .pid = owner };
	unsigned long start;
	char rights[5];

	while (maps && !it.code && fscanf(maps, "%lx-%*x %4s%*[^\n]", &start, rights) == 2)
		it.code = strcmp(rights, "r-xp") ? 0 : start;
	if (maps)
		fclose(maps);
	return it.code && !call_for(&it, __NR_prctl, PR_SET_PTRACER, PR_SET_PTRACER_ANY);
}

/* The process borrows the other's descriptor for a moment. A full table may refuse that. */
static int is_mapped_through_anothers(struct window *it, const VmaEntry *e, int owner, int descriptor)
{
	long process = call_for(it, __NR_pidfd_open, owner), copy = process < 0 ? -1 : call_for(it, __NR_pidfd_getfd, process, descriptor);
	int found;

	if (process >= 0 && copy == -EPERM && lets_others_borrow(owner))
		copy = call_for(it, __NR_pidfd_getfd, process, descriptor);
	found = copy < 0 ? UNANSWERED : is_mapped_through(it, e, copy);
	if (copy >= 0)
		call_for(it, __NR_close, copy);
	if (process >= 0)
		call_for(it, __NR_close, process);
	return found;
}

/* A `use` is a mapping's address, or a descriptor's complement. Another process's has its pid in the upper half. */
static int shares_its_file_with(int pid, struct vm_area_list *vmas, const VmaEntry *e, long use)
{
	struct window it = { .pid = pid, .code = place_for_code(vmas, e->start) };
	struct vma_area *other;

	if (use < 0)
		return ~use >> 32 ? is_mapped_through_anothers(&it, e, ~use >> 32, ~use) : is_mapped_through(&it, e, ~use);
	list_for_each_entry(other, &vmas->h, list)
		if (other->e->start == use)
			return are_of_one_file(pid, vmas, e, other->e);
	return 0;
}

/* Process 1 asks this of the mappings of locked files: see init/locks.py. */
static int say_through_which(int pid, struct vm_area_list *vmas, const VmaEntry *e)
{
	int question, found = 0;
	long use;
	char name[48];

	sprintf(name, "through-%d-%lx", pid, e->start);
	if ((question = open(name, O_RDWR)) < 0)
		return -(errno != ENOENT);
	while (!found && read(question, &use, sizeof(use)) > 0)
		found = shares_its_file_with(pid, vmas, e, use);
	if (found == UNANSWERED)
		found = 1, use = 0;
	if (found < 0 || ftruncate(question, 0) || pwrite(question, &use, found * sizeof(use), 0) < 0) {
		pr_perror("Cannot tell which mappings hold a file's lock");
		return -1;
	}
	return close(question);
}

int open_windows(int pid, struct vm_area_list *vmas)
{
	struct closed_file *file;
	struct vma_area *vma;

	list_for_each_entry(vma, &vmas->h, list) {
		VmaEntry *e = vma->e;

		if (!(e->status & (VMA_FILE_PRIVATE | VMA_FILE_SHARED)))
			continue;
		if (say_through_which(pid, vmas, e))
			return -1;
		if (!(file = closed_file_shown_as(vma->vmst->st_dev, vma->vmst->st_ino)))
			continue;
		if ((e->flags & MAP_SHARED && e->fdflags == O_RDWR ? 0 : e->pgoff) < file->reached && open_window(pid, place_for_code(vmas, e->start), file, e))
			return -1;
	}
	return 0;
}

void close_windows(void)
{
	for (; windows; windows = windows->next)
		BUG_ON(call_for(windows, __NR_munmap, windows->start, windows->length));
}
