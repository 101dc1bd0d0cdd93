/* Timers run on during a dump. One that fires after the signals are read, and before it is, would be lost. So each
 * is read before the signals too, and that reading counts unless its signal is among them. */
#include <sys/user.h>
#include <compel/ptrace.h>

#define OWN_THREADS_CLOCK -2

static struct early_timer { long id, interval[2], left[2]; } *early_timers; /* the alarm, and then the POSIX ones */

/* With `timer_settime` it sets the timer instead. */
static int read_timer(int pid, struct vm_area_list *vmas, int call, struct early_timer *it)
{
	struct user_regs_struct registers;
	long kept[4] = { it->interval[0], it->interval[1], it->left[0], it->left[1] }, result;
	void *room;
	int failed;

	if (ptrace(PTRACE_GETREGS, pid, 0, &registers) || ptrace_swap_area(pid, room = (void *)registers.rsp - sizeof(kept), kept, sizeof(kept)))
		return -1;
	failed = call_in(pid, place_for_code(vmas, 0), call, (long[6]){ it->id, call == __NR_timer_settime ? 0 : (long)room, (long)room }, &result) || result;
	BUG_ON(ptrace_swap_area(pid, room, kept, sizeof(kept)));
	*it = (struct early_timer){ it->id, { kept[0], kept[1] }, { kept[2], kept[3] } };
	return -failed;
}

/* The kernel does not say whose CPU time a timer counts. But it runs down only while that thread makes a call. */
static int name_its_thread(struct pstree_item *item, struct vm_area_list *vmas, struct str_posix_timer *timer)
{
	struct early_timer was = { timer->it_id }, first, second;
	int pid = item->pid->real, failed = read_timer(pid, vmas, __NR_timer_gettime, &was);
	bool stands_still = !failed && !was.left[0] && was.left[1] <= 1; /* off, or overdue until its thread has had a tick */

	first = second = was, first.left[0] = 1000;
	failed = failed || (stands_still && read_timer(pid, vmas, __NR_timer_settime, &first));
	for (int i = -(timer->it_sigev_notify == SIGEV_THREAD_ID); !failed && timer->clock_id == OWN_THREADS_CLOCK && i < item->nr_threads; i++) {
		int thread = i < 0 ? timer->notify_thread_id : item->threads[i].real;

		failed = read_timer(thread, vmas, __NR_timer_gettime, &first) || read_timer(thread, vmas, __NR_timer_gettime, &second);
		if (memcmp(first.left, second.left, sizeof(first.left)))
			timer->clock_id = ~thread * 8 | (OWN_THREADS_CLOCK & 7);
	}
	BUG_ON(stands_still && read_timer(pid, vmas, __NR_timer_settime, &was));
	if (!failed && (failed = timer->clock_id == OWN_THREADS_CLOCK))
		pr_err("Process %d has a timer on the CPU time of a thread that has ended\n", pid);
	return failed;
}

static bool has_ended(int task)
{
	return task && getpgid(task) < 0;
}

static int read_timers_early(struct pstree_item *item, struct vm_area_list *vmas, struct proc_posix_timers_stat *listed)
{
	struct early_timer *next = early_timers = xrealloc(early_timers, (listed->timer_n + 1) * sizeof(*next));
	struct proc_posix_timer *timer;
	int pid = item->pid->real;

	list_for_each_entry(timer, &listed->timers, list) {
		struct str_posix_timer *it = &timer->spt;

		if (it->clock_id < 0 && has_ended(~it->clock_id / 8)) /* so it can never fire */
			it->clock_id = CLOCK_MONOTONIC, it->it_sigev_notify = SIGEV_NONE;
		if (it->it_sigev_notify == SIGEV_THREAD_ID && has_ended(it->notify_thread_id)) /* or never be heard */
			it->it_sigev_notify = SIGEV_NONE;
		if (it->clock_id == OWN_THREADS_CLOCK && item->nr_threads > 1 && name_its_thread(item, vmas, it))
			return -1;
	}
	if (!next || (next->id = ITIMER_REAL, read_timer(pid, vmas, __NR_getitimer, next)))
		return -1;
	list_for_each_entry(timer, &listed->timers, list)
		if ((++next)->id = timer->spt.it_id, read_timer(pid, vmas, __NR_timer_gettime, next))
			return -1;
	return 0;
}

/* With no `timer`, whether SIGALRM is. */
static bool is_queued(struct pstree_item *item, PosixTimerEntry *timer)
{
	for (int thread = -1; thread < item->nr_threads; thread++) {
		SignalQueueEntry *queue = thread < 0 ? item->core[0]->tc->signals_s : item->core[thread]->thread_core->signals_p;

		for (int i = 0; i < queue->n_signals; i++) {
			siginfo_t *it = (void *)queue->signals[i]->siginfo.data;

			if (timer ? it->si_code == SI_TIMER && it->si_timerid == timer->it_id : it->si_signo == SIGALRM && thread < 0)
				return true;
		}
	}
	return false;
}

static void prefer_early_readings(struct pstree_item *item)
{
	TaskTimersEntry *timers = item->core[0]->tc->timers;

	if (!is_queued(item, NULL))
		timers->real->vsec = early_timers->left[0], timers->real->vusec = early_timers->left[1];
	for (int i = 0; i < timers->n_posix; i++)
		if (!is_queued(item, timers->posix[i]))
			timers->posix[i]->vsec = early_timers[i + 1].left[0], timers->posix[i]->vnsec = early_timers[i + 1].left[1];
}
