/* A thread that is saved inside the vDSO would go on in code that the next kernel does not have. */
#define MOST_STEPS 100000

/* The kernel's, or the stand-in that an earlier restore left, which is an ELF image without a file. */
static bool find_vdso(int thread, unsigned long address, unsigned long *start, unsigned long *end)
{
	bool is_found = false;
	char *line = NULL;
	size_t size = 0;
	FILE *maps = fopen_proc(thread, "maps");
	unsigned long inode;

	while (maps && getline(&line, &size, maps) > 0)
		if (sscanf(line, "%lx-%lx %*s %*s %*s %lu", start, end, &inode) == 3 && address < *end) {
			is_found = !inode && address >= *start && (u32)ptrace(PTRACE_PEEKTEXT, thread, *start, 0) == 0x464c457f;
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
				 ptrace(PTRACE_GETREGS, thread, 0, &regs);
		if (status >> 8 == SIGSTOP)
			kill(thread, SIGSTOP);
		failed |= ptrace(PTRACE_SETSIGMASK, thread, sizeof(mask), &mask);
	}
	return -failed;
}
