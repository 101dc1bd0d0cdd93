/* A thread that is saved inside the vDSO would go on in code that the next kernel does not have. */
#include <sys/ucontext.h>

#define MOST_STEPS    2000 /* where stepping is slower than the clock's tick, a reading never ends */
#define USER_SEGMENTS 0x2b000000000033

/* The kernel's, whose header a restore may have overwritten, or an earlier kernel's: an ELF image without a file. */
static bool find_vdso(int thread, unsigned long address, unsigned long *start, unsigned long *end)
{
	bool is_found = false;
	char *line = NULL;
	size_t size = 0;
	FILE *maps = fopen_proc(thread, "maps");
	unsigned long inode;

	while (maps && getline(&line, &size, maps) > 0)
		if (sscanf(line, "%lx-%lx %*s %*s %*s %lu", start, end, &inode) == 3 && address < *end) {
			is_found = !inode && address >= *start &&
				   (strstr(line, "[vdso]") || (u32)ptrace(PTRACE_PEEKTEXT, thread, *start, 0) == 0x464c457f);
			break;
		}
	free(line);
	if (maps)
		fclose(maps);
	return is_found;
}

static int leave_vdso(int thread)
{
	unsigned long start, end, mask, all_but_trap = ~(1UL << (SIGTRAP - 1));
	struct user_regs_struct regs;
	int status = 0, steps = 0;
	bool failed = ptrace(PTRACE_GETREGS, thread, 0, &regs);

	while (!failed && find_vdso(thread, regs.rip, &start, &end)) {
		if (ptrace(PTRACE_GETSIGMASK, thread, sizeof(mask), &mask))
			return -1;
		failed = ptrace(PTRACE_SETSIGMASK, thread, sizeof(mask), &all_but_trap);
		while (!failed && start <= regs.rip && regs.rip < end)
			failed = ++steps > MOST_STEPS || ptrace(PTRACE_SINGLESTEP, thread, 0, 0) ||
				 waitpid(thread, &status, __WALL) != thread || status >> 8 != SIGTRAP ||
				 ptrace(PTRACE_GETREGS, thread, 0, &regs) ||
				 (long)regs.rax == -513; /* its call needs the shim, and would only be restarted */
		if (status >> 8 == SIGSTOP)
			kill(thread, SIGSTOP);
		failed |= ptrace(PTRACE_SETSIGMASK, thread, sizeof(mask), &mask);
	}
	return -failed;
}

/*
 * Whether a signal handler will return into it. Its frame is above the stack pointer, and holds the mask
 * from before the signal. A frame that is left over from an earlier signal holds today's.
 */
static bool returns_to_vdso(int thread, unsigned long stack_pointer, unsigned long mask)
{
	static unsigned long stack[8192];
	const int segments = REG_CSGSFS - REG_RIP, old_mask = REG_OLDMASK - REG_RIP;
	int memory = mask ? open_proc(thread, "mem") : -1;
	long count = pread(memory, stack, sizeof(stack), stack_pointer & ~7UL) / 8;
	unsigned long start, end;

	close(memory);
	if (mask >> (SIGCHLD - 1) & 1 && !has_signal(thread, "SigCgt:", SIGCHLD)) /* `system` blocks it, and no handler */
		mask &= ~(1UL << (SIGCHLD - 1));
	for (long at = 0; at + old_mask < count; at++)
		if (stack[at + segments] == USER_SEGMENTS && (mask & ~stack[at + old_mask]) &&
		    find_vdso(thread, stack[at], &start, &end))
			return true;
	return false;
}
