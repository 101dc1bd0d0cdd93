/* Part of cr-restore.c. A child belongs to the thread that forked it, whose end sends PR_SET_PDEATHSIG's signal.
 * No call hands it to another. So that thread is made early, forks on request, and waits for the restorer.
 * It has the first thread's C library, and so the two take turns. */
#include "sched.h"

#define FORKERS_STACK (8 << 20) /* its children go on in their copies of it */

static struct forker {
	struct forker *next;
	int id, has_turn, child, flags, exit_signal, result;
	int (*start)(void *);
	void *argument, *way_out;
	sigset_t mask;
} *forkers;

static void pass_turn(struct forker *it, int to)
{
	__atomic_store_n(&it->has_turn, to, __ATOMIC_SEQ_CST);
	syscall(SYS_futex, &it->has_turn, FUTEX_WAKE, 1);
}

/* It must not touch errno. */
static void await_turn(struct forker *it, int own)
{
	for (long number; __atomic_load_n(&it->has_turn, __ATOMIC_SEQ_CST) != own;)
		asm volatile("xor %%r10d, %%r10d; syscall" : "=a"(number) : "a"((long)SYS_futex), "D"(&it->has_turn), "S"(FUTEX_WAIT), "d"(!own) : "r10", "rcx", "r11", "memory");
}

static int start_child_of(void *forker)
{
	struct forker *it = forker;

	return sigprocmask(SIG_SETMASK, &it->mask, NULL) ?: it->start(it->argument);
}

static void serve_as_forker(struct forker *it)
{
	for (await_turn(it, 1); !it->way_out; pass_turn(it, 0), await_turn(it, 1))
		it->result = clone3_with_pid_noasan(start_child_of, it, it->flags, it->exit_signal, it->child);
	syscall(SYS_personality, it->flags);
	asm volatile("mov %0, %%rsp; call *%1" : : "r"(restorer_stack(((struct thread_restore_args *)it->argument)->mz)), "r"(it->way_out), "D"(it->argument) : "memory");
}

static struct forker *forker_numbered(int id)
{
	struct forker *it = forkers;

	while (it && it->id != id)
		it = it->next;
	return it;
}

static struct forker *new_forker(int id)
{
	struct forker *it = mmap(NULL, FORKERS_STACK, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	struct _clone_args how = { .flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM,
				   .stack = (long)it, .stack_size = FORKERS_STACK, .set_tid = (long)&id, .set_tid_size = 1 };
	long all = -1, made;

	if (it == MAP_FAILED || syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all, &it->mask, sizeof(all)))
		return NULL;
	asm volatile("syscall; test %%rax, %%rax; jnz 1f; mov %%rbx, %%rdi; call *%%rdx; 1:"
		     : "=a"(made) : "a"((long)SYS_clone3), "D"(&how), "S"(sizeof(how)), "b"(it), "d"(serve_as_forker) : "rcx", "r11", "memory");
	if (sigprocmask(SIG_SETMASK, &it->mask, NULL) || made < 0)
		return errno = -made, NULL;
	it->next = forkers, it->id = id;
	return forkers = it;
}

/* Makes the threads that are listed for that child in init/tasks.py. Returns the last, 0 if none, or -1. */
static int make_forkers_of(int child)
{
	FILE *table = current && current->nr_threads > 1 ? fdopen(openat(get_service_fd(IMG_FD_OFF), "forkers", O_RDONLY), "r") : NULL;
	int each, id, found = 0;

	while (table && found >= 0 && fscanf(table, "%d %d", &each, &id) == 2)
		for (int at = 0; each == child && at < current->nr_threads; at++)
			if (current->threads[at].ns[0].virt == id)
				found = forker_numbered(id) || new_forker(id) ? id : -1;
	if (table)
		fclose(table);
	return found;
}

static int fork_from_its_thread(int (*start)(void *), void *argument, int flags, int exit_signal, pid_t child)
{
	int id = make_forkers_of(child);
	struct forker *it;

	if (!id)
		return clone3_with_pid_noasan(start, argument, flags, exit_signal, child);
	if (!(it = forker_numbered(id)))
		return -1;
	it->start = start, it->argument = argument, it->flags = flags, it->exit_signal = exit_signal, it->child = child;
	pass_turn(it, 1), await_turn(it, 0);
	return it->result;
}

/* The restorer unmaps all of this. */
static void send_forkers_ahead(struct task_restore_args *task)
{
	for (struct thread_restore_args *thread = task->thread_args; thread < task->thread_args + task->nr_threads; thread++) {
		struct forker *it = forker_numbered(thread->pid);

		if (!it)
			continue;
		futex_set(&thread->forker, FORKER_IS_COMING);
		it->argument = thread, it->way_out = task->clone_restore_fn, it->flags = syscall(SYS_personality, -1);
		pass_turn(it, 1);
		futex_wait_until(&thread->forker, FORKER_WAITS);
	}
}
