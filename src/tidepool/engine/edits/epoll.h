/* Part of eventpoll.c. Processes share an epoll, but each has only some of its files. So each entry names a table of
 * descriptors that has both, and the file's number there. The entry's own number stays, as the job knows it by that. */
#include <dirent.h>
#include <poll.h>
#include "fdstore.h"
#include "pstree.h"
#include "rst-malloc.h"

/* A spent EPOLLONESHOT entry is made by letting it fire. That would use up other entries' events, so those wait. */
static struct { mutex_t turn; futex_t left; } *spent;

static bool is_spent(EventpollTfdEntry *entry)
{
	return !(entry->events & EPOLLHUP);
}

static struct spent_entry {
	struct spent_entry *next;
	struct eventpoll_file_info *epoll;
	EventpollTfdEntry *entry;
	int *stored; /* the epoll's place in the store, from 1, once it is made */
	bool is_made;
} *spent_entries;

static int count_spent(struct eventpoll_file_info *epoll)
{
	EventpollFileEntry *saved = epoll->efe;
	struct spent_entry *it;
	int *stored = NULL;

	if (!spent) {
		if (!(spent = shmalloc(sizeof(*spent))))
			return -1;
		mutex_init(&spent->turn), futex_init(&spent->left);
	}
	for (size_t at = 0; at < saved->n_tfd; at++)
		if (is_spent(saved->tfd[at])) {
			if (!(stored = stored ?: shmalloc(sizeof(*stored))) || !(it = shmalloc(sizeof(*it))))
				return -1;
			*it = (struct spent_entry){ spent_entries, epoll, saved->tfd[at], stored };
			spent_entries = it, *stored = 0;
			futex_inc(&spent->left);
		}
	return 0;
}

/* That process's number for the epoll or, given a slot, for the file in it. Or -1. */
static int number_in(int pid, const struct fd_parms *epoll, kcmp_epoll_slot_t *slot)
{
	DIR *all = opendir_proc(pid, "fd");
	int found = -1;

	for (struct dirent *each; all && found < 0 && (each = readdir(all));)
		if (each->d_name[0] != '.' && !syscall(SYS_kcmp, pid, epoll->pid, slot ? KCMP_EPOLL_TFD : KCMP_FILE,
						       atol(each->d_name), slot ? (long)slot : (long)epoll->fd))
			found = atoi(each->d_name);
	if (all)
		closedir(all);
	return found;
}

static int find_holder(EventpollTfdEntry *entry, const struct fd_parms *epoll, unsigned namesakes_before)
{
	kcmp_epoll_slot_t slot = { .efd = epoll->fd, .tfd = entry->tfd, .toff = namesakes_before };
	struct pstree_item *task;

	for (int has_moved = 0; has_moved < 2; has_moved++)
		for_each_pstree_item(task) {
			int pid = task->pid->real, number = entry->tfd;

			if (!task_alive(task) ||
			    (has_moved ? (number = number_in(pid, epoll, &slot)) < 0 :
					 syscall(SYS_kcmp, pid, epoll->pid, KCMP_EPOLL_TFD, (long)number, &slot)) ||
			    (pid != epoll->pid && number_in(pid, epoll, NULL) < 0))
				continue;
			entry->has_table = entry->has_number = true;
			entry->table = task->ids->files_id, entry->number = number;
			return 0;
		}
	pr_err("An epoll watches a file that all of its processes have closed\n");
	return -1;
}

static int control(int epoll, int operation, int file, EventpollTfdEntry *entry, int more)
{
	struct epoll_event wanted = { entry->events | more, { .u64 = entry->data } };
	int key = entry->tfd, flags, displaced = -1, failed;

	if (file == key)
		return epoll_ctl(epoll, operation, key, &wanted);
	if ((flags = fcntl(key, F_GETFD)) >= 0 && (displaced = dup(key)) < 0)
		return -1;
	failed = dup2(file, key) < 0 || epoll_ctl(epoll == key ? displaced : epoll, operation, key, &wanted);
	if (displaced < 0)
		return failed || close(key);
	return failed || dup3(displaced, key, flags ? O_CLOEXEC : 0) < 0 || close(displaced);
}

static int add_as(int epoll, int file, EventpollTfdEntry *entry)
{
	return control(epoll, EPOLL_CTL_ADD, file, entry, 0);
}

/* An empty pipe is lent a byte for that, and a full one's bytes step aside.
 * An entry that cannot fire is left with no events but the kernel's own. */
static int add_spent(int epoll, int file, EventpollTfdEntry *entry)
{
	struct epoll_event event;
	struct stat its;
	int writer = -1, reader = -1, aside[2] = { -1, -1 }, moved = 0, failed, has_fired = 0;
	char byte = 0;

	mutex_lock(&spent->turn);
	failed = control(epoll, EPOLL_CTL_ADD, file, entry, EPOLLIN | EPOLLOUT) || fstat(file, &its);
	if (!failed && S_ISFIFO(its.st_mode) && !(fcntl(file, F_GETFL) & O_ACCMODE) && !poll(&(struct pollfd){ file, POLLIN }, 1, 0))
		failed = write(writer = do_open_proc(PROC_SELF, O_WRONLY, "fd/%d", file), &byte, 1) != 1;
	if (!failed && S_ISFIFO(its.st_mode) && fcntl(file, F_GETFL) & O_WRONLY && !poll(&(struct pollfd){ file, POLLOUT }, 1, 0))
		failed = pipe(aside) || fcntl(aside[1], F_SETPIPE_SZ, fcntl(file, F_GETPIPE_SZ)) < 0 ||
			 (reader = do_open_proc(PROC_SELF, O_RDONLY, "fd/%d", file)) < 0 ||
			 (moved = splice(reader, NULL, aside[1], NULL, INT_MAX, SPLICE_F_NONBLOCK)) < 0;
	while (TEMP_FAILURE_RETRY(epoll_wait(epoll, &event, 1, 0)) > 0)
		has_fired |= event.data.u64 == entry->data;
	failed = failed || (!has_fired && control(epoll, EPOLL_CTL_MOD, file, entry, 0));
	failed = failed || (writer >= 0 && (read(file, &byte, 1) != 1 || close(writer)));
	failed = failed || (moved && splice(aside[0], NULL, file, NULL, moved, SPLICE_F_NONBLOCK) != moved);
	close_safe(&reader), close_safe(aside), close_safe(aside + 1);
	mutex_unlock(&spent->turn);
	futex_dec_and_wake(&spent->left);
	return failed;
}

/* The first of an epoll's tables holds every entry in format 1. */
static unsigned table_of(struct file_desc *epoll, EventpollTfdEntry *entry)
{
	struct fdinfo_list_entry *each;
	unsigned first = -1;

	if (entry->has_table)
		return entry->table;
	list_for_each_entry(each, &epoll->fd_info_head, desc_list)
		first = min(first, each->task->ids->files_id);
	return first;
}

static int number_of(EventpollTfdEntry *entry)
{
	return entry->has_number ? entry->number : entry->tfd;
}

/* One that has spent entries is made by whichever process first needs it. */
static int new_epoll(struct eventpoll_file_info *wanted)
{
	struct spent_entry *it = spent_entries;
	int epoll;

	while (it && it->epoll != wanted)
		it = it->next;
	if (!it)
		return epoll_create(1);
	mutex_lock(&spent->turn);
	if (!*it->stored && (epoll = epoll_create(1)) >= 0)
		*it->stored = fdstore_add(epoll) + 1, close(epoll);
	mutex_unlock(&spent->turn);
	return *it->stored ? fdstore_get(*it->stored - 1) : -1;
}

/* A new socket is ready. It may not be once it listens or is full. */
int spend_entries_of(struct file_desc *socket, int file)
{
	struct fdinfo_list_entry *each;

	for (struct spent_entry *it = spent_entries; it; it = it->next)
		list_for_each_entry(each, &socket->fd_info_head, desc_list)
			if (!it->is_made && each->fe->fd == number_of(it->entry) && each->task->ids->files_id == table_of(&it->epoll->d, it->entry)) {
				int epoll = new_epoll(it->epoll);

				it->is_made = true;
				if (add_spent(epoll, file, it->entry) || close(epoll)) {
					pr_perror("Cannot put socket %u back into its epoll", it->entry->tfd);
					return -1;
				}
			}
	return 0;
}

static bool is_made(EventpollTfdEntry *entry)
{
	for (struct spent_entry *it = spent_entries; it && is_spent(entry); it = it->next)
		if (it->entry == entry)
			return it->is_made;
	return false;
}

static int add_entries(bool are_spent)
{
	struct fdinfo_list_entry *own, *each;

	list_for_each_entry(own, &rsti(current)->fds, ps_list) {
		bool is_a_copy = false;
		EventpollFileEntry *saved;

		if (own->desc->ops->type != FD_TYPES__EVENTPOLL)
			continue;
		list_for_each_entry(each, &own->desc->fd_info_head, desc_list)
			is_a_copy |= each->pid == own->pid && each->fe->fd < own->fe->fd;
		saved = container_of(own->desc, struct eventpoll_file_info, d)->efe;
		if (!are_spent)
			futex_wait_until(&spent->left, 0);
		for (size_t at = 0; !is_a_copy && at < saved->n_tfd; at++) {
			EventpollTfdEntry *entry = saved->tfd[at];

			if (table_of(own->desc, entry) == current->ids->files_id && !is_made(entry) &&
			    is_spent(entry) == are_spent && (are_spent ? add_spent : add_as)(own->fe->fd, number_of(entry), entry)) {
				pr_perror("Cannot put descriptor %u back into its epoll", entry->tfd);
				return -1;
			}
		}
	}
	return 0;
}

/* Once this process has all of its descriptors. */
int fill_epolls(void)
{
	return add_entries(true) || add_entries(false);
}
