/* Timers run on during a dump. One that fires after the signals are read, and before it is, would be lost. So each
 * is read before the signals too, and that reading counts unless its signal is among them. */
#include <sys/user.h>
#include <compel/ptrace.h>

static struct early_timer { long id, interval[2], left[2]; } *early_timers; /* the alarm, and then the POSIX ones */

static int read_timer(int pid, struct vm_area_list *vmas, int call, struct early_timer *it)
{
	struct user_regs_struct registers;
	long kept[4], result;
	void *room;
	int failed;

	if (ptrace(PTRACE_GETREGS, pid, 0, &registers) || ptrace_peek_area(pid, kept, room = (void *)registers.rsp - sizeof(kept), sizeof(kept)))
		return -1;
	failed = call_in(pid, place_for_code(vmas, 0), call, (long[6]){ it->id, (long)room }, &result) || result;
	BUG_ON(ptrace_swap_area(pid, room, kept, sizeof(kept)));
	*it = (struct early_timer){ it->id, { kept[0], kept[1] }, { kept[2], kept[3] } };
	return -failed;
}

static int read_timers_early(int pid, struct vm_area_list *vmas, struct proc_posix_timers_stat *listed)
{
	struct early_timer *next = early_timers = xrealloc(early_timers, (listed->timer_n + 1) * sizeof(*next));
	struct proc_posix_timer *timer;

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
