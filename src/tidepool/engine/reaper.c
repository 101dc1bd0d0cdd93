/* The root of a job's processes, and so a part of each snapshot. It has no C library, to add almost nothing.
 *
 * It collects orphans, which would otherwise leave the tree that is dumped, and answers each byte on its stdin,
 * the other end of TIDEPOOL_FD. When the command ends it leaves it uncollected, for process 1 to learn how.
 * It stays until all that the command has left behind has ended too, so that those can still be saved.
 * Its one argument is the command's pid. It starts as a subreaper, with every signal blocked.
 */
// cc: -static -nostdlib -fno-stack-protector -ffreestanding -Wl,-z,noseparate-code
#include <fcntl.h>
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

/* A wait for any child would now find only the command. */
static void collect_leftovers(long command)
{
	static char listed[4096];
	long file, count, pid, others, collected;

	do {
		file = call(SYS_open, (long)"/proc/thread-self/children", O_RDONLY, 0, 0);
		pid = others = collected = 0;
		while ((count = call(SYS_read, file, (long)listed, sizeof(listed), 0)) > 0)
			for (long i = 0; i < count; i++) {
				if (listed[i] == ' ' && pid != command) {
					others++;
					collected += call(SYS_wait4, pid, 0, WNOHANG | __WALL, 0) > 0;
				}
				pid = listed[i] == ' ' ? 0 : 10 * pid + listed[i] - '0';
			}
		call(SYS_close, file, 0, 0, 0);
	} while (collected);
	if (!others)
		call(SYS_exit_group, 0, 0, 0, 0);
	call(SYS_kill, 1, SIGCHLD, 0, 0);
}

static void collect(long command)
{
	static siginfo_t ended;

	while (!call(SYS_waitid, P_ALL, 0, (long)&ended, WEXITED | WNOHANG | WNOWAIT) && ended.si_pid) {
		if (ended.si_pid == command) {
			collect_leftovers(command);
			return;
		}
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
