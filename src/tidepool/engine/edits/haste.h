/* Part of cr-dump.c. It goes through the processes one at a time, so this takes the waits out of that. */
#include <pthread.h>
#include <sched.h>
#include "tidepool/pages.h"

#define MOST_READERS	 8
#define MOST_BYTES_AHEAD (32 << 20)

/* To list a process's mappings, the kernel visits each of its pages. Threads have it do that for the later ones. */
static struct listing {
	pthread_mutex_t turn;
	bool is_read;
	int pid;
	char *text; /* only if it is whole */
	size_t size;
} *listings, *current_listing;
static int listing_count, next_listing;
static long bytes_ahead;

static void read_listing(struct listing *it)
{
	char path[32], piece[2048]; /* with more, the kernel would overrun its page, and do that mapping again */
	FILE *text = open_memstream(&it->text, &it->size);
	ssize_t got = -1;
	int file;

	it->is_read = true;
	if (!text)
		return;
	sprintf(path, "/proc/%d/smaps", it->pid);
	if ((file = open(path, O_RDONLY)) >= 0) {
		while ((got = read(file, piece, sizeof(piece))) > 0 && fwrite(piece, got, 1, text))
			;
		close(file);
	}
	/* A process that has the same memory as another may just show CRIU's code. */
	if (fclose(text) || got || strstr(it->text, "CRIUMFD"))
		free(it->text), it->text = NULL, it->size = 0;
	__sync_add_and_fetch(&bytes_ahead, it->size);
}

static void *read_listings(void *unused)
{
	if (unshare(CLONE_FILES | CLONE_FS)) /* CRIU counts on being alone with those */
		return NULL;
	syscall(SYS_close_range, 0, ~0U, 0);
	for (int at; __sync_add_and_fetch(&bytes_ahead, 0) < MOST_BYTES_AHEAD &&
		     (at = __sync_fetch_and_add(&next_listing, 1)) < listing_count;) {
		pthread_mutex_lock(&listings[at].turn);
		if (!listings[at].is_read)
			read_listing(listings + at);
		pthread_mutex_unlock(&listings[at].turn);
	}
	return NULL;
}

int open_listing(int pid)
{
	struct listing *it = current_listing;
	int file = -1;

	if (it && it->pid == pid) {
		pthread_mutex_lock(&it->turn);
		if (!it->is_read)
			read_listing(it);
		pthread_mutex_unlock(&it->turn);
		if (it->text && (file = syscall(SYS_memfd_create, "smaps", 0)) >= 0 && pwrite(file, it->text, it->size, 0) != it->size)
			close_safe(&file);
		__sync_sub_and_fetch(&bytes_ahead, it->size);
		free(it->text), it->text = NULL, it->size = 0;
	}
	return file < 0 ? open_proc(pid, "smaps") : file;
}

static int dump_one_task(struct pstree_item *item, InventoryEntry *parent_ie);

/* CRIU and the process wake each other two dozen times. That is several times quicker if no other CPU must wake too. */
static int dump_on_one_cpu(struct pstree_item *item, InventoryEntry *parent, const cpu_set_t *ours)
{
	int pid = item->pid->real, failed;
	cpu_set_t its, one;
	bool is_moved;

	CPU_ZERO(&one);
	CPU_SET(sched_getcpu(), &one);
	is_moved = ours && item->pid->state != TASK_DEAD && !sched_getaffinity(pid, sizeof(its), &its) &&
		   !sched_setaffinity(0, sizeof(one), &one) && !sched_setaffinity(pid, sizeof(one), &one);
	failed = dump_one_task(item, parent);
	BUG_ON(is_moved && sched_setaffinity(pid, sizeof(its), &its) && errno != ESRCH);
	if (ours)
		sched_setaffinity(0, sizeof(*ours), ours);
	return failed;
}

static int dump_all_tasks(InventoryEntry *parent)
{
	pthread_t readers[MOST_READERS];
	int reader_count = 0, failed = 0, count = 0;
	struct pstree_item *item;
	sigset_t all, before;
	cpu_set_t ours;
	bool knows_cpus = !sched_getaffinity(0, sizeof(ours), &ours);

	for_each_pstree_item(item)
		count++;
	if (!(listings = xzalloc(count * sizeof(*listings))))
		return -1;
	for_each_pstree_item(item)
		listings[listing_count++] = (struct listing){ PTHREAD_MUTEX_INITIALIZER, item->pid->state == TASK_DEAD, item->pid->real };
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &before);
	while (knows_cpus && reader_count < CPU_COUNT(&ours) && reader_count < min(count - 1, MOST_READERS) &&
	       !pthread_create(readers + reader_count, NULL, read_listings, NULL))
		reader_count++;
	pthread_sigmask(SIG_SETMASK, &before, NULL);
	current_listing = listings;
	for_each_pstree_item(item) {
		if ((failed = dump_on_one_cpu(item, parent, knows_cpus ? &ours : NULL)))
			break;
		current_listing++;
	}
	current_listing = NULL;
	__sync_add_and_fetch(&next_listing, count);
	while (reader_count)
		pthread_join(readers[--reader_count], NULL);
	return failed || pages_await_agent();
}
