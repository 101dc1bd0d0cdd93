// Prints each way in which a program can learn of its CPU, or use it unasked. Run it with and without `mask`.
#define _GNU_SOURCE
#include <cpuid.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

static sigjmp_buf back;
static volatile unsigned frame;

static void leave(int signal) { siglongjmp(back, signal); }

static void measure(int signal, siginfo_t *info, void *context)
{
	frame = ((struct _fpx_sw_bytes *)((char *)((ucontext_t *)context)->uc_mcontext.fpregs + 464))->xstate_size;
}

static int has_avx512(void)
{
	unsigned a, b, c, d;

	__asm__ volatile("cpuid" : "=a"(a), "=b"(b), "=c"(c), "=d"(d) : "a"(7), "c"(0));
	return !!(b & bit_AVX512F);
}

int main(void)
{
	unsigned low, high, root;
	struct sigaction action = { .sa_sigaction = measure, .sa_flags = SA_SIGINFO };
	sigset_t all;
	int status;

	printf("CPUID has AVX-512: %d\n", has_avx512());
	__asm__ volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
	printf("XGETBV: %#x\n", low);
	printf("AT_HWCAP2: %#lx\nAT_MINSIGSTKSZ: %lu\n", getauxval(AT_HWCAP2), getauxval(AT_MINSIGSTKSZ));
	sigaction(SIGUSR1, &action, NULL);
	raise(SIGUSR1);
	printf("Registers in a signal's frame: %u bytes\n", frame);
	printf("/proc/cpuinfo has AVX-512: %d\n", !system("grep -q avx512f /proc/cpuinfo"));
	signal(SIGILL, leave);
	if (sigsetjmp(back, 1))
		puts("AVX-512, unasked: SIGILL");
	else {
		__asm__ volatile("vpxord %zmm0, %zmm0, %zmm0");
		puts("AVX-512, unasked: runs");
	}
	__asm__("rsqrtss %1, %0" : "=x"(root) : "x"(256.0f));
	printf("rsqrtss(256): %#x\n", root);
	if (!fork())
		_exit(!!ptrace(PTRACE_TRACEME, 0, 0, 0));
	wait(&status);
	printf("A child can be debugged: %d\n", !status);
	// The kernel resets the handler of a fault that is blocked, before any tracer hears of it.
	signal(SIGSEGV, leave);
	sigfillset(&all);
	sigprocmask(SIG_BLOCK, &all, NULL);
	has_avx512();
	printf("SIGSEGV's handler outlives a CPUID with signals blocked: %d\n", signal(SIGSEGV, SIG_DFL) == leave);
}
