// mask COMMAND...: runs it on what seems a Haswell without TSX, by CPUID faulting.
// The kernel ends faulting at each exec, and the loader asks before any preloaded library runs. So this is a tracer.
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SYSCALL = 0x050f, CPUID = 0xa20f, HASWELL = 0x306c3 };

static void answer(struct user_regs_struct *r)
{
	unsigned leaf = r->rax, sub = r->rcx, a, b, c, d;

	__cpuid_count(leaf, sub, a, b, c, d);
	if (leaf == 1)
		a = HASWELL;
	else if (leaf == 7)
		b &= sub ? 0 : bit_FSGSBASE | bit_BMI | bit_AVX2 | bit_BMI2 | 1 << 9 /* erms */, a = c = d = 0;
	else if (leaf == 0xd && sub == 0)
		a &= 7;  // The sizes stay: the loader's XSAVE writes whatever the host has.
	else if (leaf == 0xd && sub == 1)
		a &= bit_XSAVEOPT;
	else if (leaf == 0x80000001)
		c &= bit_LAHF_LM | bit_LZCNT;
	r->rax = a, r->rbx = b, r->rcx = c, r->rdx = d, r->rip += 2;
}

static void step(pid_t task)
{
	ptrace(PTRACE_SINGLESTEP, task, 0, 0);
	waitpid(task, NULL, __WALL);
}

static void start_faulting(pid_t task)
{
	struct user_regs_struct kept, r;

	step(task);  // out of execve
	ptrace(PTRACE_GETREGS, task, 0, &kept);
	long code = ptrace(PTRACE_PEEKTEXT, task, kept.rip, 0);
	r = kept, r.rax = SYS_arch_prctl, r.rdi = ARCH_SET_CPUID, r.rsi = 0;
	ptrace(PTRACE_POKETEXT, task, kept.rip, (code & ~0xffffL) | SYSCALL);
	ptrace(PTRACE_SETREGS, task, 0, &r);
	step(task);
	ptrace(PTRACE_GETREGS, task, 0, &r);
	if (r.rax) {
		fputs("This CPU or kernel has no CPUID faulting.\n", stderr);
		exit(125);
	}
	ptrace(PTRACE_POKETEXT, task, kept.rip, code);
	ptrace(PTRACE_SETREGS, task, 0, &kept);
}

static int answered(pid_t task)
{
	struct user_regs_struct r;

	ptrace(PTRACE_GETREGS, task, 0, &r);
	if ((ptrace(PTRACE_PEEKTEXT, task, r.rip, 0) & 0xffff) != CPUID)
		return 0;
	answer(&r);
	return !ptrace(PTRACE_SETREGS, task, 0, &r);
}

int main(int argc, char **argv)
{
	int status, gate[2];
	long faults = 0;

	if (argc < 2 || pipe(gate))
		return 125;
	pid_t first = fork(), task;
	close(gate[first ? 0 : 1]);
	if (!first) {
		if (!read(gate[0], &status, 1) && !close(gate[0]))
			execvp(argv[1], argv + 1);
		return 127;
	}
	if (ptrace(PTRACE_SEIZE, first, 0, PTRACE_O_TRACEEXEC | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
		   PTRACE_O_TRACECLONE | PTRACE_O_EXITKILL))
		return kill(first, SIGKILL), 125;
	close(gate[1]);
	while ((task = waitpid(-1, &status, __WALL)) != first || WIFSTOPPED(status)) {
		int event = status >> 16, signal = event ? 0 : WSTOPSIG(status);

		if (!WIFSTOPPED(status))
			continue;
		if (event == PTRACE_EVENT_EXEC)
			start_faulting(task);
		else if (signal == SIGSEGV && answered(task))
			signal = 0, faults++;
		ptrace(PTRACE_CONT, task, 0, signal);
	}
	if (getenv("COUNT_FAULTS"))
		fprintf(stderr, "%ld faults\n", faults);
	return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}
