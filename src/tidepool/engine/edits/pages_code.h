/* Part of mem.c. A dump tells the agent where pages are, and a restore has the agent write them. */
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/un.h>
#include "tidepool/overcommit.h"
#include "tidepool/pages.h"
#include "tidepool/rehearsals.h"
#include "tidepool/windows_code.h"

#define PAGES_SOCKET "pages.socket"
#define PAGES_HUGE (2UL << 20)
#define PAGES_LOCKED_IN_REHEARSAL (1UL << 20) /* a lock brings every page into being */
#define PAGES_SHARING_KB 2048
#define PAGES_FEW_MAPPINGS 1000
#define PAGES_LONGEST_SHARED (256UL << 30) /* every page of a shared mapping is asked about */

enum { MAPPING_OF_FILE = 1, MAPPING_WHOLE = 2, MAPPING_PLAIN = 4, MAPPING_HERITABLE = 8, MAPPING_SHARING = 16 };
enum { STEP_END, STEP_DATA, STEP_ZERO, STEP_DROP, STEP_OPEN };

struct pages_request { uint64_t kind, id, device, pid, size; };
struct pages_mapping { uint64_t start, end, flags; };
struct pages_source { uint64_t start, end, flags, backing, device, origin; };
struct pages_step { uint64_t what, mapping, offset, length; };
struct pages_reply { int socket; uint64_t count; struct pages_mapping *mappings; char **places; };

/* What forked processes shared. The first one maps it before it forks, so that they share it again. */
static struct pages_reply pages_common;

bool pages_by_agent(void)
{
	static int known = -1;

	if (known < 0)
		known = !faccessat(get_service_fd(IMG_FD_OFF), PAGES_SOCKET, F_OK, 0);
	return known;
}

static int pages_fail(const char *what)
{
	pr_perror("Cannot %s", what);
	return -1;
}

/* Returns the connection. */
static int pages_ask(struct pages_request request, const void *rest, const int *files, int count)
{
	struct sockaddr_un address = { .sun_family = AF_UNIX };
	struct { struct cmsghdr head; int files[3]; } rights = { { CMSG_LEN(count * sizeof(int)), SOL_SOCKET, SCM_RIGHTS } };
	struct iovec head = { &request, sizeof(request) };
	struct msghdr message = { .msg_iov = &head, .msg_iovlen = 1 };
	int line = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);

	if (count) {
		memcpy(rights.files, files, count * sizeof(int));
		message.msg_control = &rights, message.msg_controllen = CMSG_SPACE(count * sizeof(int));
	}
	sprintf(address.sun_path, "/proc/self/fd/%d/" PAGES_SOCKET, get_service_fd(IMG_FD_OFF));
	if (line < 0 || connect(line, (void *)&address, sizeof(address)) || sendmsg(line, &message, MSG_NOSIGNAL) < 0)
		goto fail;
	for (ssize_t sent; request.size; request.size -= sent, rest += sent)
		if ((sent = TEMP_FAILURE_RETRY(send(line, rest, request.size, MSG_NOSIGNAL))) < 0)
			goto fail;
	return line;
fail:
	pages_fail("reach the agent");
	close_safe(&line);
	return -1;
}

static int pages_receive(int line, void *to, size_t size)
{
	for (ssize_t got; size; size -= got, to += got) {
		errno = EPIPE;
		if ((got = TEMP_FAILURE_RETRY(recv(line, to, size, MSG_WAITALL))) <= 0)
			return pages_fail("hear from the agent");
	}
	return 0;
}

/* The dump. */

static int pages_unanswered = -1; /* the dump goes on while the agent takes in one request */

int pages_await_agent(void)
{
	char taken;
	int failed = pages_unanswered >= 0 && pages_receive(pages_unanswered, &taken, 1);

	close_safe(&pages_unanswered);
	return -failed;
}

static int pages_tell_ahead(struct pages_request request, const void *rest, const int *files, int count)
{
	return -(pages_await_agent() || (pages_unanswered = pages_ask(request, rest, files, count)) < 0);
}

static int pages_tell(struct pages_request request, const void *rest, const int *files, int count)
{
	return pages_tell_ahead(request, rest, files, count) ?: pages_await_agent();
}

int pages_give_file(int kind, uint64_t id, uint64_t device, int file)
{
	int own, failed;

	if (closed_file_shown_as(device ?: kdat.shmem_dev, id)) /* its windows follow */
		return 0;
	own = open_proc(PROC_SELF, "fd/%d", file); /* with a position of its own */
	failed = own < 0 || pages_tell((struct pages_request){ kind, id, device }, NULL, &own, 1);
	close_safe(&own);
	return -failed;
}

static int pages_give_mappings(int pid, struct pages_source *mappings, int count)
{
	int files[] = { open_proc(pid, "mem"), open_proc(pid, "pagemap"), open_proc(pid, "smaps") };
	struct pages_request request = { PAGES_PROCESS, pid, 0, pid, count * sizeof(*mappings) };
	int failed = (files[0] | files[1] | files[2]) < 0 || pages_tell_ahead(request, mappings, files, 3);

	for (int i = 0; i < 3; i++)
		close_safe(files + i);
	return -failed;
}

/* Without privilege, shared memory can be read only through a mapping, and reading a hole there fills it. So the
 * process is asked which pages exist. With no `ctl` the mapping is our own. */
static int pages_give_view(struct pages_request request, struct parasite_ctl *ctl, uint64_t start, uint64_t end, uint64_t offset, bool is_on_disk)
{
	static struct { uint64_t start, offset; unsigned char resident[PAGES_PROBED_AT_ONCE]; } view;

	if (pages_await_agent()) /* which first notes what is in swap */
		return -1;
	if (end - start > PAGES_LONGEST_SHARED) {
		pr_err("A shared mapping is longer than %lu GiB\n", PAGES_LONGEST_SHARED >> 30);
		return -1;
	}
	for (uint64_t count; start < end; start += count * PAGE_SIZE, offset += count * PAGE_SIZE) {
		count = min_t(uint64_t, (end - start) / PAGE_SIZE, PAGES_PROBED_AT_ONCE);
		view.start = start, view.offset = offset, request.size = 16 + count;
		if (count == 1 || is_on_disk) { /* a semaphore, mostly, or pages that may exist and not be resident */
			memset(view.resident, 1, count);
		} else if (ctl) {
			struct pages_probe *probe = compel_parasite_args_s(ctl, sizeof(*probe));

			probe->start = start, probe->length = count * PAGE_SIZE;
			if (compel_rpc_call_sync(PARASITE_CMD_PROBE_PAGES, ctl))
				return -1;
			memcpy(view.resident, probe->resident, count);
		} else if (mincore((void *)start, count * PAGE_SIZE, view.resident)) {
			return pages_fail("probe a segment");
		}
		if (pages_tell(request, &view, NULL, 0))
			return -1;
	}
	return 0;
}

/* Reading its few holes costs less than finding them, which is another walk of its page tables. */
static bool is_dense(const struct vma_area *vma)
{
	uint64_t size = vma->e->end - vma->e->start;

	return vma->private_kb << 10 >= size - size / 256;
}

static int pages_give_process(int pid, struct vm_area_list *vmas, struct parasite_ctl *ctl)
{
	cleanup_free struct pages_source *mappings = xmalloc((vmas->nr + 1) * sizeof(*mappings));
	struct vma_area *vma;
	int count = 0;

	if (!mappings)
		return -1;
	list_for_each_entry(vma, &vmas->h, list) {
		VmaEntry *e = vma->e;
		uint64_t flags = 0;

		if (e->flags & MAP_HUGETLB || e->status & (VMA_AREA_SHSTK | VMA_EXT_PLUGIN) || vma_has_guard_gap_hidden(vma)) {
			pr_err("It maps reserved huge pages, a shadow stack or a device\n");
			return -1;
		}
		if (!vma_area_is_private(vma, kdat.task_size) || e->status & VMA_AREA_VVAR)
			continue;
		if (e->status & (VMA_AREA_VDSO | VMA_AREA_AIORING))
			flags = MAPPING_WHOLE;
		else if (e->status & VMA_FILE_PRIVATE)
			flags = MAPPING_OF_FILE;
		else if ((e->flags & ~MAP_NORESERVE) == (MAP_PRIVATE | MAP_ANONYMOUS))
			flags = MAPPING_PLAIN | (is_dense(vma) ? MAPPING_WHOLE : 0) | (vma->shared_kb >= PAGES_SHARING_KB ? MAPPING_SHARING : 0);
		if (flags != MAPPING_WHOLE && !(e->flags & MAP_LOCKED))
			flags |= MAPPING_HERITABLE;
		mappings[count] = (struct pages_source){ e->start, e->end, flags, e->flags };
		if (flags & MAPPING_OF_FILE)
			mappings[count] = (struct pages_source){ e->start, e->end, flags, vma->vmst->st_ino, vma->vmst->st_dev, (e->start - e->pgoff) | 1 };
		count++;
	}
	if (pages_give_mappings(pid, mappings, count))
		return -1;
	list_for_each_entry(vma, &vmas->h, list) {
		VmaEntry *e = vma->e;
		struct pages_request request = { e->status & VMA_AREA_SYSVIPC ? PAGES_SEGMENT : PAGES_SHARED, e->shmid, 0, pid };

		if (e->status & VMA_ANON_SHARED && pages_give_view(request, ctl, e->start, e->end, e->pgoff, false))
			return -1;
	}
	for (struct window *it = windows; it && it->pid == pid; it = it->next) {
		char kind = it->file->kind, empty_view[16] = {};
		struct pages_request request = { PAGES_DELETED, it->file->shown.st_ino, it->file->dev, pid, sizeof(empty_view) };

		if (kind == 'm')
			request.kind = PAGES_SHARED, request.device = 0;
		if (kind != 'h' && (it->readable ? pages_give_view(request, ctl, it->start, it->start + it->readable, it->offset, kind == 'd') :
						   pages_tell(request, empty_view, NULL, 0)))
			return -1;
	}
	return 0;
}

/* The next System V segment's id, or -1. `index` starts at 0. */
static int pages_next_segment(int *index, struct shmid_ds *status)
{
	struct shm_info all;

	for (int id, last = shmctl(0, SHM_INFO, (void *)&all); *index <= last;)
		if ((id = shmctl((*index)++, SHM_STAT_ANY, status)) >= 0)
			return id;
	return -1;
}

int pages_give_detached_segments(void)
{
	struct shmid_ds status;

	for (int id, index = 0, given = 0; (id = pages_next_segment(&index, &status)) >= 0;) {
		struct pages_request request = { PAGES_SEGMENT, id, 0, getpid() };
		long at;

		if (status.shm_nattch)
			continue;
		if ((at = (long)shmat(id, NULL, SHM_RDONLY)) == -1)
			return pages_fail("attach a segment");
		if ((!given++ && pages_give_mappings(getpid(), NULL, 0)) ||
		    pages_give_view(request, NULL, at, at + round_up(status.shm_segsz, PAGE_SIZE), 0, false))
			return -1;
	}
	return 0;
}

/* The restore. Whoever writes a page into a process, it is charged to the job. */

static int pages_begin(struct pages_reply *reply, int kind, uint64_t id, uint64_t device, int deleted)
{
	/* The agent watches a deleted file for rot from here on. */
	int shown = deleted < 0 ? -1 : __open_proc(PROC_SELF, 0, O_PATH, "fd/%d", deleted);

	*reply = (struct pages_reply){ pages_ask((struct pages_request){ kind, id, device }, NULL, &shown, shown >= 0) };
	close_safe(&shown);
	if (reply->socket < 0 || pages_receive(reply->socket, &reply->count, 8) || reply->count > INT_MAX)
		return -1;
	reply->mappings = xmalloc((reply->count + 1) * sizeof(*reply->mappings));
	reply->places = xzalloc((reply->count + 1) * sizeof(*reply->places));
	if (!reply->mappings || !reply->places)
		return -1;
	return pages_receive(reply->socket, reply->mappings, reply->count * sizeof(*reply->mappings));
}

static int pages_write(int line, int file, uint64_t offset, uint64_t length)
{
	static char buffer[1 << 17];

	for (uint64_t size; length; length -= size, offset += size) {
		size = min_t(uint64_t, length, sizeof(buffer));
		if (pages_receive(line, buffer, size) || (errno = ENOSPC, pwrite(file, buffer, size, offset)) != size)
			return -1;
	}
	return 0;
}

/* Tells the agent where each mapping lies for now, and leaves the writing to it until the next step.
 * Huge pages are off unless it asks for them, or one stray page would take 2 MiB. */
static int pages_open(struct pages_reply *reply, bool allows_huge)
{
	const char *places = (const char *)reply->places;

	prctl(PR_SET_THP_DISABLE, !allows_huge, 0, 0, 0);
	for (ssize_t sent, size = reply->count * sizeof(*reply->places); size; size -= sent, places += sent)
		if ((sent = TEMP_FAILURE_RETRY(send(reply->socket, places, size, MSG_NOSIGNAL))) < 0)
			return -1;
	return 0;
}

/* Carries out the agent's steps, in the mappings' places or else in a file. */
static int pages_finish(struct pages_reply *reply, int file)
{
	struct pages_step step;
	int failed;

	while (!(failed = pages_receive(reply->socket, &step, sizeof(step))) && step.what != STEP_END) {
		struct pages_mapping *mapping = reply->mappings + step.mapping;
		char *at;

		if (step.mapping >= reply->count || step.offset > mapping->end - mapping->start ||
		    step.length > mapping->end - mapping->start - step.offset)
			return errno = ERANGE, pages_fail("place the saved pages");
		at = reply->places[step.mapping] + step.offset;
		if (file >= 0)
			failed = pages_write(reply->socket, file, step.offset, step.length);
		else if (step.what == STEP_DATA)
			failed = pages_receive(reply->socket, at, step.length);
		else if (step.what == STEP_ZERO)
			memset(at, 0, step.length);
		else if (step.what == STEP_DROP)
			failed = madvise(at, step.length, MADV_DONTNEED);
		else
			failed = pages_open(reply, step.length);
		if (failed)
			return pages_fail("put the saved pages back");
	}
	close(reply->socket);
	return failed;
}

int pages_fill_object(int kind, uint64_t id, void *memory, uint64_t size)
{
	struct pages_reply reply;

	if (pages_begin(&reply, kind, id, 0, -1))
		return -1;
	reply.count = 1, reply.places[0] = memory, reply.mappings[0] = (struct pages_mapping){ 0, size };
	return pages_finish(&reply, -1);
}

int pages_fill_file(int kind, uint64_t id, uint64_t device, int file)
{
	struct pages_reply reply;

	if (pages_begin(&reply, kind, id, device, kind == PAGES_DELETED ? file : -1) || reply.count != 1 || ftruncate(file, reply.mappings->end))
		return -1;
	return pages_finish(&reply, file);
}

static int pages_fill_segments(void)
{
	struct shmid_ds status;

	for (int id, index = 0; (id = pages_next_segment(&index, &status)) >= 0;) {
		void *at = shmat(id, NULL, 0);

		if (at == MAP_FAILED)
			return pages_fail("attach a segment");
		if (pages_fill_object(PAGES_SEGMENT, id, at, round_up(status.shm_segsz, PAGE_SIZE)) || shmdt(at))
			return -1;
	}
	return 0;
}

/* Writable until the restorer has moved it to its address. It is like `vma`, but may be longer. */
static int pages_map_new(int pid, struct vma_area *vma, char *at, uint64_t size)
{
	VmaEntry *e = vma->e;
	int flags = e->flags | MAP_FIXED | (e->status & VMA_AREA_AIORING ? MAP_ANONYMOUS : 0), rights = e->prot | PROT_WRITE;

	if (e->status & VMA_FILE_PRIVATE && vma->vm_open(pid, vma) < 0)
		return -1;
	return in_granted_pieces(size, mmap(at + done, piece, rights, flags, e->fd, e->pgoff + done) == MAP_FAILED ? -errno : 0);
}

/* The kernel joins two plain mappings only if each was first written where it lies, and at most one by itself. A
 * program needs that to resize a range that it has taken up in steps. So this one grows from the neighbour `before`
 * it, or from a page at its own address, or failing that from one further down. */
static bool pages_map_joinable(const VmaEntry *e, char *at, const VmaEntry *before, char *its_end)
{
	uint64_t size = e->end - e->start, below = 0;
	char *seed, *grown;

	if ((e->flags & ~MAP_NORESERVE) != (MAP_PRIVATE | MAP_ANONYMOUS) || e->status & (VMA_AREA_VDSO | VMA_AREA_AIORING))
		return false;
	if (before && before->end == e->start && its_end == at && before->flags == e->flags && before->madv == e->madv)
		return !munmap(at, size) && mremap(at - PAGE_SIZE, PAGE_SIZE, PAGE_SIZE + size, 0) != MAP_FAILED &&
		       !mprotect(at, size, e->prot | PROT_WRITE);
	while ((seed = mmap((char *)e->start - below, PAGE_SIZE, e->prot | PROT_WRITE, e->flags | MAP_FIXED_NOREPLACE, -1, 0)) == MAP_FAILED)
		if (errno != EEXIST || (below = 2 * below ?: PAGES_HUGE) >= e->start)
			return false;
	*(volatile char *)seed = 0;
	madvise(seed, PAGE_SIZE, MADV_DONTNEED);
	if ((grown = below ? mremap(seed, PAGE_SIZE, below + PAGE_SIZE, MREMAP_MAYMOVE) : seed) == MAP_FAILED)
		return munmap(seed, PAGE_SIZE), false;
	if (below)
		munmap(grown, below);
	return mremap(grown + below, PAGE_SIZE, size, MREMAP_MAYMOVE | MREMAP_FIXED, at) == at || (munmap(grown + below, PAGE_SIZE), false);
}

/* Its `flags` are 0 if it is plain, or else a process that has such a mapping at its start. */
static int pages_map_common(struct pages_mapping *area, char **at)
{
	uint64_t size = area->end - area->start, slack = size < PAGES_HUGE ? 0 : PAGES_HUGE;
	struct pstree_item *model;
	struct vma_area *vma;

	/* It lies as it will among huge pages, so that each heir moves whole page tables, and not every entry. */
	*at = mmap(NULL, size + slack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	if (*at == MAP_FAILED)
		return -1;
	*at += slack ? (area->start - (uint64_t)*at) % slack : 0;
	if (!area->flags)
		return 0;
	if ((model = pstree_item_by_virt(area->flags)))
		list_for_each_entry(vma, &rsti(model)->vmas.h, list)
			if (vma->e->start == area->start && vma_area_is_private(vma, kdat.task_size))
				return pages_map_new(area->flags, vma, *at, size);
	return errno = EINVAL, -1;
}

static int pages_fill_common(void)
{
	if (pages_begin(&pages_common, PAGES_COMMON, vpid(current), 0, -1))
		return -1;
	filemap_ctx_init(true);
	for (uint64_t i = 0; i < pages_common.count; i++)
		if (pages_map_common(pages_common.mappings + i, pages_common.places + i))
			return pages_fail("map what the processes share");
	filemap_ctx_fini();
	return pages_finish(&pages_common, -1);
}

/* Returns their number. With no `pids` it only counts. */
static size_t pages_list_branch(struct pstree_item *top, uint64_t *pids)
{
	struct pstree_item *below;
	size_t count = 1;

	if (pids)
		*pids = vpid(top);
	list_for_each_entry(below, &top->children, sibling)
		count += pages_list_branch(below, pids ? pids + count : NULL);
	return count;
}

int pages_before_fork(struct pstree_item *child)
{
	struct pages_request request = { PAGES_FORK, vpid(current), .size = 8 * pages_list_branch(child, NULL) };
	cleanup_free uint64_t *branch = NULL;

	if (!pages_common.count)
		return 0;
	if (!(branch = xmalloc(request.size)))
		return -1;
	pages_list_branch(child, branch);
	pages_common.socket = pages_ask(request, branch, NULL, 0);
	return pages_common.socket < 0 ? -1 : pages_finish(&pages_common, -1);
}

/* `area` is the common one that it begins as, from 1. */
static int pages_map(int pid, struct vma_area *vma, char *at, uint64_t area)
{
	static struct { int pid; VmaEntry *e; char *end; } last; /* if that was made joinable */
	struct pages_mapping *common = pages_common.mappings + area - 1;
	VmaEntry *e = vma->e;
	uint64_t size = e->end - e->start;
	bool is_joinable = !area && pages_map_joinable(e, at, last.pid == pid ? last.e : NULL, last.end);

	last.pid = pid, last.e = is_joinable ? e : NULL, last.end = at + size;
	if (area && (area > pages_common.count || e->start < common->start || common->end < e->end))
		return errno = EINVAL, pages_fail("find what the processes share");
	if (area ? mremap(pages_common.places[area - 1] + (e->start - common->start), size, size, MREMAP_FIXED | MREMAP_MAYMOVE, at) != at ||
			    mprotect(at, size, e->prot | PROT_WRITE) :
		   !is_joinable && pages_map_new(pid, vma, at, size))
		return pages_fail("map the saved memory");
	if (e->has_madv && e->madv & (1UL << MADV_HUGEPAGE | 1UL << MADV_NOHUGEPAGE))
		madvise(at, size, e->madv & 1UL << MADV_HUGEPAGE ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
	e->status |= VMA_PREMMAPED, vma->premmaped_addr = (unsigned long)at, vma->vm_open = NULL;
	return 0;
}

static int pages_before_forks(struct pstree_item *task)
{
	prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); /* until the restorer sets it as it was */
	return -(!task->parent && (pages_fill_segments() || pages_fill_common()));
}

/* Only mappings with content are made here. Each lies as it will among huge pages, so those survive the move. */
int pages_fill_process(struct pstree_item *task)
{
	struct rst_info *info = rsti(task);
	struct pages_reply reply;
	struct vma_area *vma;
	uint64_t size = PAGE_SIZE, done = 0, locked = 0;
	char *next;

	if (!info->vmas.nr)
		return 0;
	if (pages_begin(&reply, PAGES_PROCESS, vpid(task), 0, -1))
		return -1;
	for (uint64_t i = 0; i < reply.count; i++)
		size += reply.mappings[i].end - reply.mappings[i].start + PAGES_HUGE;
	if ((next = mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) == MAP_FAILED)
		return pages_fail("reserve addresses");
	info->premmapped_addr = next, info->premmapped_len = size;
	filemap_ctx_init(true);
	list_for_each_entry(vma, &info->vmas.h, list) {
		struct pages_mapping *mapping = reply.mappings + done;

		if (vma->e->flags & MAP_LOCKED && (locked += vma_area_len(vma)) > PAGES_LOCKED_IN_REHEARSAL && is_rehearsal())
			vma->e->flags &= ~MAP_LOCKED;
		if (!vma_area_is_private(vma, kdat.task_size))
			continue;
		if (done == reply.count || mapping->start != vma->e->start || mapping->end != vma->e->end) {
			vma->e->status |= VMA_NO_PROT_WRITE;
			continue;
		}
		if (mapping->end - mapping->start >= PAGES_HUGE || reply.count < PAGES_FEW_MAPPINGS) /* each gap is a mapping too */
			next += (mapping->start - (uint64_t)next) % PAGES_HUGE;
		if (pages_map(vpid(task), vma, next, mapping->flags))
			return -1;
		reply.places[done++] = next, next += mapping->end - mapping->start;
	}
	filemap_ctx_fini();
	if (done != reply.count)
		return errno = EINVAL, pages_fail("match the saved pages to the mappings");
	return pages_finish(&reply, -1);
}
