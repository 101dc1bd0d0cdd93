/* Steps out of the kernel's vDSO, or the stand-in that an earlier restore left: an ELF image without a file. */
int compel_leave_vdso(int pid)
{
	unsigned long a, b, ino, mask, only_trap = ~(1UL << (SIGTRAP - 1));
	struct user_regs_struct r;
	int status, steps = 0, bad = 0;
	char line[4400];
	FILE *f;

	sprintf(line, "/proc/%d/maps", pid);
	if (ptrace(PTRACE_GETREGS, pid, 0, &r) || !(f = fopen(line, "r")))
		return -1;
	while (!bad && fgets(line, sizeof(line), f)) {
		if (sscanf(line, "%lx-%lx %*s %*s %*s %lu", &a, &b, &ino) != 3 || ino || r.rip < a || r.rip >= b ||
		    (!strstr(line, "[vdso]") && (int)ptrace(PTRACE_PEEKDATA, pid, a, 0) != 0x464c457f))
			continue;
		if ((bad = ptrace(PTRACE_GETSIGMASK, pid, 8, &mask) || ptrace(PTRACE_SETSIGMASK, pid, 8, &only_trap)))
			break;
		for (status = 0; !bad && a <= r.rip && r.rip < b;)
			bad = ++steps > 100000 || ptrace(PTRACE_SINGLESTEP, pid, 0, 0) || waitpid(pid, &status, __WALL) != pid ||
			      status >> 8 != SIGTRAP || ptrace(PTRACE_GETREGS, pid, 0, &r);
		if (status >> 8 == SIGSTOP)
			kill(pid, SIGSTOP);
		bad |= ptrace(PTRACE_SETSIGMASK, pid, 8, &mask);
		rewind(f);
	}
	fclose(f);
	return bad;
}
