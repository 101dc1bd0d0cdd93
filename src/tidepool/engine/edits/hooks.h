#include <signal.h>
#include <sys/syscall.h>
#include <ucontext.h>

/*
 * The agent sends SIGURG when a dump hangs. The call fails as on a broken disk, so CRIU backs out in good order.
 * A wait for the job is restarted instead, since the job is then running CRIU's code.
 */
static void fail_hung_call(int number, siginfo_t *details, void *context)
{
	static const int calls[] = { SYS_open,	 SYS_openat, SYS_read,	   SYS_write,
				     SYS_writev, SYS_splice, SYS_vmsplice, SYS_sendfile };
	greg_t *at = ((ucontext_t *)context)->uc_mcontext.gregs;

	/* `syscall` leaves the address after it in rcx, and to restart it the kernel steps back. */
	for (int i = 0; i < ARRAY_SIZE(calls); i++)
		if (at[REG_RCX] == at[REG_RIP] + 2 && at[REG_RAX] == calls[i])
			at[REG_RIP] += 2, at[REG_RAX] = -ETIMEDOUT;
}

/* Tells the sandbox's process 1 of each stage, over stdin, and waits for its word. A script would cost a fork. */
int tell_process_1(const char *stage)
{
	char answer = 0;

	if (!getenv("TIDEPOOL_HOOKS"))
		return 0;
	if (!strcmp(stage, "pre-dump"))
		sigaction(SIGURG, &(struct sigaction){ .sa_sigaction = fail_hung_call, .sa_flags = SA_SIGINFO | SA_RESTART }, NULL);
	if (TEMP_FAILURE_RETRY(write(0, stage, strlen(stage))) < 0 || TEMP_FAILURE_RETRY(read(0, &answer, 1)) < 0)
		return -1;
	return answer == 'y' ? 0 : -1;
}
