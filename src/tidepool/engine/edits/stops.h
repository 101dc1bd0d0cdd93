/* A stopped process is let go first, and its parent is made to take whatever news of that it had had before. */
#include <sys/user.h>

#define SHIM		0x552000000000L /* see shim/shim.h */
#define LOW_SHIM	0x4000000000L
#define FIRST_WAY_IN	16
#define SHIM_SIZE	0xf000
#define BLOCKED_IF_PARKED (1UL << 31) /* see calls.h */
#define MOST_STOP_LOOKS 20000 /* a millisecond apart */

static unsigned long shim_of(int pid)
{
	return (u8)ptrace(PTRACE_PEEKTEXT, pid, SHIM + FIRST_WAY_IN, 0) == 0xe9 ? SHIM : LOW_SHIM;
}

/* By one of the shim's instructions. A SIGSTOP of its own that comes meanwhile is sent again. */
static void call_in(int pid, long number, long a, long b, long c, long d)
{
	struct user_regs_struct own, regs;
	unsigned long mask, all = -1, shim = shim_of(pid);
	bool is_to_stop = false;
	int status;

	if (ptrace(PTRACE_GETREGS, pid, 0, &own) || ptrace(PTRACE_GETSIGMASK, pid, sizeof(mask), &mask))
		return;
	for (regs = own, regs.rip = shim; (u16)ptrace(PTRACE_PEEKTEXT, pid, regs.rip, 0) != 0x050f; regs.rip++)
		if (regs.rip == shim + SHIM_SIZE)
			return;
	regs.orig_rax = -1, regs.rax = number, regs.rdi = a, regs.rsi = b, regs.rdx = c, regs.r10 = d, regs.r8 = 0;
	ptrace(PTRACE_SETSIGMASK, pid, sizeof(all), &all);
	ptrace(PTRACE_SETREGS, pid, 0, &regs);
	for (int stops = 0; stops < 2; stops += (WSTOPSIG(status) & 0x7f) == SIGTRAP) {
		if (ptrace(PTRACE_SYSCALL, pid, 0, 0) || wait4(pid, &status, __WALL, NULL) != pid || !WIFSTOPPED(status))
			kill(-1, SIGKILL), abort();
		is_to_stop |= WSTOPSIG(status) == SIGSTOP;
	}
	ptrace(PTRACE_SETREGS, pid, 0, &own);
	ptrace(PTRACE_SETSIGMASK, pid, sizeof(mask), &mask);
	if (is_to_stop)
		kill(pid, SIGSTOP);
}

static bool proc_file_has(int thread, const char *name, const char *part)
{
	char text[256] = {};
	int fd;

	sprintf(text, "/proc/%d/%s", thread, name);
	if (read(fd = open(text, O_RDONLY), text, sizeof(text) - 1) < 0)
		*text = 0;
	close(fd);
	return strstr(text, part);
}

/* Reading `syscall` waits until the thread is off its CPU, and so has told the parent. */
static bool let_stop(struct pstree_item *child)
{
	int looks = 0;

	for (int i = 0; i < child->nr_threads; i++) {
		unsigned long mask = 0;

		ptrace(PTRACE_GETSIGMASK, child->threads[i].real, sizeof(mask), &mask);
		if (mask & BLOCKED_IF_PARKED && child->pid->stop_signo > 0) { /* the agent gives it its own mask later */
			mask &= ~(1UL << (child->pid->stop_signo - 1) % 32);
			ptrace(PTRACE_SETSIGMASK, child->threads[i].real, sizeof(mask), &mask);
		}
		if (arch_set_thread_regs_nosigrt(&child->threads[i]) || ptrace(PTRACE_DETACH, child->threads[i].real, 0, 0))
			kill(-1, SIGKILL), abort();
	}
	for (int i = 0; i < child->nr_threads; i++) {
		while (!proc_file_has(child->threads[i].real, "status", "\nState:\tT") && looks++ < MOST_STOP_LOOKS)
			if (proc_file_has(child->threads[i].real, "status", "\nState:\tZ") || kill(child->pid->real, 0))
				looks = MOST_STOP_LOOKS;
			else
				usleep(1000);
		proc_file_has(child->threads[i].real, "syscall", "");
	}
	child->pid->state = TASK_DEAD; /* so that CRIU passes it over */
	return looks < MOST_STOP_LOOKS;
}

static void take_sigchld(int pid)
{
	long words[] = { 1 << (SIGCHLD - 1), 0, 0 }, kept[3], room = shim_of(pid) + SHIM_SIZE - sizeof(words);

	for (int i = 0; i < 3; i++)
		kept[i] = ptrace(PTRACE_PEEKDATA, pid, room + 8 * i, 0), ptrace(PTRACE_POKEDATA, pid, room + 8 * i, words[i]);
	call_in(pid, SYS_rt_sigtimedwait, room, 0, room + 8, 8);
	for (int i = 0; i < 3; i++)
		ptrace(PTRACE_POKEDATA, pid, room + 8 * i, kept[i]);
}

static bool is_noted(const char *kind, int pid)
{
	char name[48];

	sprintf(name, "%s-stop-%d", kind, pid);
	return !faccessat(get_service_fd(IMG_FD_OFF), name, F_OK, 0);
}

static void take_back_stops(struct pstree_item *parent)
{
	struct pstree_item *child;
	int pid = parent->pid->real;

	list_for_each_entry(child, &parent->children, sibling) {
		bool was_pending, is_heard;

		take_back_stops(child);
		if (child->pid->state != TASK_STOPPED || !task_alive(parent) ||
		    !((is_heard = is_noted("heard", child->pid->real)) || is_noted("signalled", child->pid->real)))
			continue;
		was_pending = has_signal(pid, "ShdPnd:", SIGCHLD) || has_signal(pid, "SigPnd:", SIGCHLD);
		if (!let_stop(child))
			continue;
		if (is_heard)
			call_in(pid, SYS_waitid, P_PID, child->pid->real, 0, WSTOPPED | WNOHANG);
		if (!was_pending)
			take_sigchld(pid);
	}
}
