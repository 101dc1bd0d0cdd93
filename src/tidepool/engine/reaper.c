/* The root of a job's processes, and so a part of each snapshot. It has no C library, to add almost nothing.
 *
 * It collects orphans, which would otherwise leave the tree that is dumped, and answers each byte on its stdin,
 * the other end of TIDEPOOL_FD. When the command ends it leaves it uncollected, for process 1 to learn how.
 * Its one argument is the command's pid. It starts as a subreaper, with every signal blocked.
 */
// cc: -static -nostdlib -fno-stack-protector -ffreestanding -Wl,-z,noseparate-code
#include <poll.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static long call(long number, long a, long b, long c, long d)
{
	register long r10 __asm__("r10") = d, r8 __asm__("r8") = 0, r9 __asm__("r9") = 0;

	__asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
			 : "rcx", "r11", "memory");
	return number;
}

static void collect(long command)
{
	static siginfo_t ended;

	while (!call(SYS_waitid, P_ALL, 0, (long)&ended, WEXITED | WNOHANG | WNOWAIT) && ended.si_pid) {
		if (ended.si_pid == command)
			call(SYS_exit_group, 0, 0, 0, 0);
		call(SYS_wait4, ended.si_pid, 0, 0, 0);
	}
}

__attribute__((used)) static void run(char **stack)
{
	static char bytes[4096];
	long command = 0, children = 1L << (SIGCHLD - 1), count;
	struct pollfd ready[] = { { 0, POLLIN, 0 }, { call(SYS_signalfd4, -1, (long)&children, 8, 0), POLLIN, 0 } };

	for (char *digit = stack[2]; *digit; digit++)
		command = 10 * command + *digit - '0';
	for (;;) {
		collect(command);
		call(SYS_poll, (long)ready, 2, -1, 0);
		if (ready[1].revents)
			call(SYS_read, ready[1].fd, (long)bytes, sizeof(bytes), 0);
		if (!ready[0].revents)
			continue;
		if ((count = call(SYS_read, 0, (long)bytes, sizeof(bytes), 0)) <= 0) {
			ready[0].fd = -1;
			continue;
		}
		for (long i = 0; i < count; i++)
			bytes[i] = '\n';
		call(SYS_sendto, 0, (long)bytes, count, MSG_DONTWAIT | MSG_NOSIGNAL);
	}
}

__asm__(".globl _start\n_start: mov %rsp, %rdi\ncall run");
