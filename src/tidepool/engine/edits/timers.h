/* Timers run on during a dump. One that fires after the signals are read, and before it is, would be lost. */
static unsigned long pending_signals(struct pstree_item *item)
{
	unsigned long all = 0, set;
	char line[256];

	for (int i = 0; i < item->nr_threads; i++) {
		FILE *status = fopen_proc(item->pid->real, "task/%d/status", item->threads[i].real);

		while (status && fgets(line, sizeof(line), status))
			if (sscanf(line, "SigPnd: %lx", &set) == 1 || sscanf(line, "ShdPnd: %lx", &set) == 1)
				all |= set;
		if (status)
			fclose(status);
	}
	return all;
}

/* The tick of a timer that repeats is only late, as it is for any process that is not given a CPU. */
static bool has_missed_timer(struct pstree_item *item, unsigned long pending_before)
{
	unsigned long fresh = pending_signals(item) & ~pending_before;
	TaskTimersEntry *timers = item->core[0]->tc->timers;
	bool is_missed = fresh >> (SIGALRM - 1) & 1 && !timers->real->isec && !timers->real->iusec;

	for (int i = 0; i < timers->n_posix; i++) {
		PosixTimerEntry *timer = timers->posix[i];

		is_missed |= fresh >> ((timer->si_signo - 1) & 63) & 1 && !timer->isec && !timer->insec;
	}
	if (is_missed)
		pr_err("A timer fired during the snapshot\n");
	return is_missed;
}
