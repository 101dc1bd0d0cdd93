/*
 * Once a thread that waits in a FIFO's open is interrupted, nothing tells which FIFO that was. So it is spared
 * until all the others are held, and the agent has found out. See drivers/snapshot/fifo_knocks.py.
 */
#define MOVED_FIFOS "moved-fifos" /* in the image, if the agent has parked such a thread beforehand */

static enum { NONE_MET, SPARED, IDENTIFIED, REFUSED } waiters;

static bool is_spared(int thread)
{
	unsigned long arguments[2];
	char function[128] = {};

	/* Its call comes first. That takes it off the scheduler's queue, on which a sleeper shows no function. */
	if (waiters == IDENTIFIED || sleeps_in(thread, arguments) < 0)
		return false;
	read_proc(thread, "wchan", function, sizeof(function) - 1, 0);
	if (!strstr(function, "wait_for_partner") && !strstr(function, "fifo_open"))
		return false;
	waiters = SPARED;
	return true;
}

/* Whether they may now be interrupted. */
static bool ask_about_waiters(void)
{
	unsigned seconds = alarm(0);

	waiters = alarm_timeouted() || tell_process_1("fifo-waiters") ? REFUSED : IDENTIFIED;
	alarm(seconds);
	return waiters == IDENTIFIED;
}

/* If so, every thread is parked, or one could take a FIFO's name before its waiter has looked that up again. */
static bool has_waiters(void)
{
	return waiters != NONE_MET || !faccessat(get_service_fd(IMG_FD_OFF), MOVED_FIFOS, F_OK, 0);
}

/* The address of two bytes that make a syscall instruction, in a program or a library, or else 0. */
static unsigned long any_syscall(int process)
{
	unsigned long start, end, inode, found = 0;
	static char code[1 << 16];
	char *line = NULL, rights[5], *at;
	size_t room = 0;
	ssize_t got;
	FILE *maps;

	sprintf(code, "/proc/%d/maps", process);
	if (!(maps = fopen(code, "r")))
		return 0;
	while (!found && getline(&line, &room, maps) > 0) {
		if (sscanf(line, "%lx-%lx %4s %*s %*s %lu", &start, &end, rights, &inode) != 4 || strcmp(rights, "r-xp") || !inode)
			continue;
		for (; !found && start < end && (got = read_proc(process, "mem", code, min(sizeof(code), end - start), start)) > 0; start += got)
			if ((at = memmem(code, got, &(u16){ SYSCALL }, 2)))
				found = start + (at - code);
	}
	free(line);
	fclose(maps);
	return found;
}
