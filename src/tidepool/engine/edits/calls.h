/*
 * Stopping a thread interrupts its system call, and CRIU would let the program see that. So the thread is parked:
 * its registers and signal mask go into a file, and it is made to call pause() with all signals blocked.
 * The agent takes over once CRIU has ended, after a failure too. See host/runtime/snapshot/calls.py.
 */
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include "servicefd.h"
#include "tidepool/vdso.h"

#define PARKED_FILE   "calls"
#define SYSCALL	      0x050f
#define INT_80	      0x80cd
#define PAUSE_ON_I386 29
#define RESTART_FROM_BLOCK -516

struct parked {
	long thread; /* 0 until it is parked */
	unsigned long mask;
	long control_room, nanoseconds_left; /* -1 if unknown */
	struct user_regs_struct regs;
};

static struct interrupted {
	struct interrupted *next;
	struct parked record;
	int thread;
	off_t offset;
	long resumed_call;	/* that a restart_syscall stands for */
	unsigned long message;	/* to which control_room belongs */
	unsigned long pause_at; /* a syscall instruction */
	bool is_early; /* interrupted before CRIU came to it, and not yet seen stopped */
} *interrupted;
static int parked_file = -1;

static struct interrupted *interrupted_thread(int thread)
{
	struct interrupted *each = interrupted;

	while (each && each->thread != thread)
		each = each->next;
	return each;
}

static ssize_t read_proc(int thread, const char *name, void *into, size_t size, off_t offset)
{
	char path[64];
	ssize_t got;
	int fd;

	sprintf(path, "/proc/%d/%s", thread, name);
	got = pread(fd = open(path, O_RDONLY), into, size, offset);
	close(fd);
	return got;
}

static int sleeps_in(int thread, unsigned long arguments[2])
{
	char text[256] = {};
	int number;

	read_proc(thread, "syscall", text, sizeof(text) - 1, 0);
	return sscanf(text, "%d %lx %lx", &number, &arguments[0], &arguments[1]) == 3 ? number : -1;
}

/* After SIGCONT or a suspend. The kernel keeps the call's arguments, but not its number. */
static long resumed_call(int thread, long first_argument)
{
	char function[128] = {};

	read_proc(thread, "wchan", function, sizeof(function) - 1, 0);
	/* Newer kernels hide every frame of a sleep, and of no other wait. */
	if (strstr(function, "nanosleep") || strstr(function, "nsleep") || !strcmp(function, "do_syscall_64"))
		return first_argument < PAGE_SIZE || strstr(function, "cpu") ? SYS_clock_nanosleep : SYS_nanosleep;
	return strstr(function, "futex") ? SYS_futex : strstr(function, "poll") ? SYS_poll : 0;
}

/* Notes what the interruption will destroy, and takes room in the file while a full disk can still do no harm. */
static int note_call(int thread)
{
	struct interrupted *it = interrupted_thread(thread);
	unsigned long arguments[2];
	static off_t length;
	int number;

	if (!it) {
		if (!(it = xmalloc(sizeof(*it))))
			return -1;
		*it = (struct interrupted){ interrupted, { 0, 0, -1, -1 }, thread, length };
		interrupted = it, length += sizeof(it->record);
	}
	if (it->record.thread)
		return 0;
	if ((number = sleeps_in(thread, arguments)) == SYS_restart_syscall)
		it->resumed_call = resumed_call(thread, arguments[0]);
	if (number == SYS_recvmsg)
		read_proc(thread, "mem", &it->record.control_room, sizeof(long),
			  (it->message = arguments[1]) + offsetof(struct msghdr, msg_controllen));
	if (pwrite(parked_file, &it->record, sizeof(it->record), it->offset) == sizeof(it->record))
		return 0;
	pr_perror("The image cannot be written");
	return -1;
}

/* A process's other threads go first, or one of them would take a signal that Linux gives to the first. */
static int before_interrupt(int thread)
{
	struct interrupted *it = interrupted_thread(thread);
	struct pid *all = NULL;
	int count = 0;

	if (it && it->is_early)
		return 1;
	if (!it && !syscall(SYS_tgkill, thread, thread, 0) && !parse_threads(thread, &all, &count))
		while (--count > 0 && !note_call(all[count].real))
			if (!ptrace(PTRACE_SEIZE, all[count].real, 0, 0))
				interrupted_thread(all[count].real)->is_early = !ptrace(PTRACE_INTERRUPT, all[count].real, 0, 0);
	xfree(all);
	return note_call(thread);
}

static void park(struct interrupted *it, struct user_regs_struct regs, unsigned long pause_at)
{
	unsigned long all = -1;

	it->record.thread = it->thread, it->record.regs = regs, it->pause_at = pause_at;
	ptrace(PTRACE_GETSIGMASK, it->thread, sizeof(all), &it->record.mask);
	if (pwrite(parked_file, &it->record, sizeof(it->record), it->offset) != sizeof(it->record))
		kill(-1, SIGKILL), abort(); /* the instance is lost, before its program can see a cut call */
	regs.rip = pause_at, regs.orig_rax = -1;
	regs.rax = (u16)ptrace(PTRACE_PEEKTEXT, it->thread, pause_at, 0) == INT_80 ? PAUSE_ON_I386 : SYS_pause;
	ptrace(PTRACE_SETSIGMASK, it->thread, sizeof(all), &all);
	ptrace(PTRACE_SETREGS, it->thread, 0, &regs);
}

/* The vDSO makes these, and they are never cut short. Such a thread must step out of there first. */
static bool may_be_in_vdso(const struct user_regs_struct *regs)
{
	int number = regs->orig_rax;

	return number == SYS_clock_gettime || number == SYS_clock_getres || number == SYS_gettimeofday ||
	       (number == SYS_getrandom && regs->rax == regs->rsi);
}

static void park_if_in_call(struct interrupted *it)
{
	struct user_regs_struct regs;
	u16 instruction;

	if (!it || it->record.thread || ptrace(PTRACE_GETREGS, it->thread, 0, &regs) || (int)regs.orig_rax < 0)
		return;
	/* A syscall instruction leaves its end in rcx. If that is not rip, a handler or a restart has been set up. */
	instruction = ptrace(PTRACE_PEEKTEXT, it->thread, regs.rip - 2, 0);
	if (instruction != INT_80) {
		if (regs.rcx != regs.rip || may_be_in_vdso(&regs))
			return;
		if (regs.orig_rax == SYS_restart_syscall && regs.rax == RESTART_FROM_BLOCK &&
		    !(regs.orig_rax = it->resumed_call))
			return;
	}
	if (regs.rsi != it->message || !it->record.control_room)
		it->record.control_room = -1;
	park(it, regs, regs.rip - 2);
}

/* Of those interrupted early, but for one. Returns whether any still lives. */
static bool collect_the_dead(pid_t spared)
{
	bool any_lives = false;

	for (struct interrupted *it = interrupted; it; it = it->next) {
		siginfo_t news = {};

		if (!it->is_early || it->thread == spared)
			continue;
		waitid(P_PID, it->thread, &news, WEXITED | WNOHANG | WNOWAIT | __WALL);
		if (news.si_code == CLD_EXITED || news.si_code == CLD_KILLED || news.si_code == CLD_DUMPED)
			wait4(it->thread, NULL, __WALL, NULL), it->is_early = false;
		any_lives |= it->is_early;
	}
	return any_lives;
}

/* The end of a process's first thread is told only once its tracer has collected the others. */
static pid_t wait_for(pid_t thread, int *status, int flags, struct rusage *usage)
{
	pid_t got;

	for (int nap = 10; !(got = wait4(thread, status, flags | WNOHANG, usage)); nap = min(2 * nap, 5000)) {
		if (!collect_the_dead(thread))
			return wait4(thread, status, flags, usage);
		if (usleep(nap))
			return -1;
	}
	return got;
}

/* Once a thread is interrupted it must be seen stopped, however late. Only a vfork or an exec may be given up on. */
static pid_t wait_and_park(pid_t thread, int *status, int flags, struct rusage *usage)
{
	struct interrupted *it = interrupted_thread(thread);
	pid_t got = wait_for(thread, status, flags, usage);
	unsigned long arguments[2];

	if (got < 0 && errno == EINTR) {
		int number = sleeps_in(thread, arguments);

		if (number == SYS_vfork || number == SYS_clone || number == SYS_clone3 || number == SYS_execve)
			return errno = EINTR, -1;
		alarm(0);
		got = wait_for(thread, status, flags, usage);
		alarm(opts.timeout);
	}
	if (it)
		it->is_early = false;
	if (got > 0 && WIFSTOPPED(*status) && *status >> 16 == PTRACE_EVENT_STOP)
		park_if_in_call(it);
	return got;
}

static int begin_parking(void)
{
	compel_before_interrupt = before_interrupt, compel_wait = wait_and_park;
	parked_file = openat(get_service_fd(IMG_FD_OFF), PARKED_FILE, O_WRONLY | O_CREAT | O_TRUNC, 0600);
	if (parked_file < 0)
		pr_perror("The image cannot be written");
	return parked_file < 0;
}

static void park_early_ones(void)
{
	int status;

	for (struct interrupted *it = interrupted; it; it = it->next)
		for (bool waits = it->is_early; waits;)
			waits = wait_and_park(it->thread, &status, __WALL, NULL) > 0 && WIFSTOPPED(status) &&
				!(status >> 16) && !ptrace(PTRACE_CONT, it->thread, 0, WSTOPSIG(status));
}

/* As the kernel would, had the thread gone on from where it was. */
static void abort_restartable_sequence(int thread, struct user_regs_struct *regs)
{
	struct { u64 area, rest[2]; } registered = {};
	struct { u64 version, start, length, on_abort; } section;
	u64 at;

	ptrace(PTRACE_GET_RSEQ_CONFIGURATION, thread, sizeof(registered), &registered);
	if (registered.area && read_proc(thread, "mem", &at, sizeof(at), registered.area + 8) > 0 && at &&
	    read_proc(thread, "mem", &section, sizeof(section), at) > 0 && regs->rip - section.start < section.length)
		regs->rip = section.on_abort;
}

/* The siblings of a parked thread are parked too, or they would take the signals that it should get. */
static int finish_parking(struct pstree_item *process)
{
	struct user_regs_struct regs;
	unsigned long pause_at = 0;

	for (int i = 0; i < process->nr_threads; i++)
		pause_at = pause_at ?: interrupted_thread(process->threads[i].real)->pause_at;
	for (int i = 0; i < process->nr_threads; i++) {
		struct interrupted *it = interrupted_thread(process->threads[i].real);

		if (!it->record.thread && (ptrace(PTRACE_GETREGS, it->thread, 0, &it->record.regs) ||
					   ptrace(PTRACE_GETSIGMASK, it->thread, sizeof(long), &it->record.mask)))
			return -1;
		if (returns_to_vdso(it->thread, it->record.regs.rsp, it->record.mask)) {
			pr_err("Thread %d is in a signal handler that interrupted the vDSO\n", it->thread);
			return -1;
		}
		if (it->record.thread)
			continue;
		if (leave_vdso(it->thread) || ptrace(PTRACE_GETREGS, it->thread, 0, &regs)) {
			pr_err("Thread %d does not leave the vDSO\n", it->thread);
			return -1;
		}
		if ((regs.rax == SYS_restart_syscall && regs.rcx == regs.rip + 2) ||
		    (regs.orig_rax == SYS_restart_syscall && regs.rcx == regs.rip)) {
			pr_err("Thread %d is resuming a wait that only this kernel knows\n", it->thread);
			return -1;
		}
		abort_restartable_sequence(it->thread, &regs);
		if (pause_at)
			park(it, regs, pause_at);
	}
	return 0;
}
