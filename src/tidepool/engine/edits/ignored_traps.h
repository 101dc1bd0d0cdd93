/* Part of cr-dump.c. Each step and call in a process ends with a SIGTRAP, for which the kernel stops ignoring that. */
#include <signal.h>
#include <sys/user.h>
#include <compel/ptrace.h>

static struct ignorer { struct ignorer *next; int pid; unsigned long code; } *ignorers;

bool has_signal(int pid, const char *set, int number)
{
	FILE *status = fopen_proc(pid, "status");
	unsigned long bits = 0;
	char line[256];

	while (status && fgets(line, sizeof(line), status))
		if (!strncmp(line, set, strlen(set)))
			bits = strtoul(line + strlen(set), NULL, 16);
	if (status)
		fclose(status);
	return bits >> (number - 1) & 1;
}

int note_ignored_traps(void)
{
	struct pstree_item *each;
	struct ignorer *it;

	for_each_pstree_item(each)
		if (task_alive(each) && has_signal(each->pid->real, "SigIgn:", SIGTRAP)) {
			FILE *maps = fopen_proc(each->pid->real, "maps");
			char rights[5] = {};

			if (!maps || !(it = xmalloc(sizeof(*it))))
				return -1;
			*it = (struct ignorer){ ignorers, each->pid->real }, ignorers = it;
			while (strcmp(rights, "r-xp") && fscanf(maps, "%lx-%*x %4s%*[^\n]", &it->code, rights) == 2) {}
			fclose(maps);
		}
	return 0;
}

/* This call is followed by its stops at entry and exit, which raise no signal. */
static int ignore_again(int pid, unsigned long code)
{
	unsigned long instruction = 0x050f, action[4] = { (long)SIG_IGN }, mask, all = -1;
	struct user_regs_struct kept, call;
	int status, failed = ptrace(PTRACE_GETREGS, pid, 0, &kept) || ptrace(PTRACE_GETSIGMASK, pid, 8, &mask);

	call = kept, call.rip = code, call.orig_rax = -1, call.rax = __NR_rt_sigaction;
	call.rdi = SIGTRAP, call.rsi = kept.rsp - sizeof(action), call.rdx = 0, call.r10 = 8;
	if (failed || ptrace_swap_area(pid, (void *)code, &instruction, 8) || ptrace_swap_area(pid, (void *)call.rsi, action, sizeof(action)) ||
	    ptrace(PTRACE_SETSIGMASK, pid, 8, &all) || ptrace(PTRACE_SETREGS, pid, 0, &call))
		return -1;
	for (int stops = 0; stops < 2; stops += (WSTOPSIG(status) & 0x7f) == SIGTRAP && !(status >> 16))
		if (ptrace(PTRACE_SYSCALL, pid, 0, 0) || TEMP_FAILURE_RETRY(waitpid(pid, &status, __WALL)) < 0 || !WIFSTOPPED(status))
			return -1;
	return ptrace_poke_area(pid, &instruction, (void *)code, 8) || ptrace_poke_area(pid, action, (void *)call.rsi, sizeof(action)) ||
	       ptrace(PTRACE_SETSIGMASK, pid, 8, &mask) || ptrace(PTRACE_SETREGS, pid, 0, &kept);
}
