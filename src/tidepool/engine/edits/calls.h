/*
 * Stopping a thread interrupts its system call, and CRIU would let the program see that. So the thread is parked:
 * its registers and signal mask go into a file, and it is made to call pause() with all signals blocked.
 * The agent takes over once CRIU has ended, after a failure too. See drivers/snapshot/calls.py.
 */
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/utsname.h>
#include "action-scripts.h"
#include "servicefd.h"
#include "tidepool/identity.h"
#include "tidepool/vdso.h"

#define PARKED_FILE   "calls"
#define SYSCALL	      0x050f
#define INT_80	      0x80cd
#define PAUSE_ON_I386 29
#define MOST_SEIZURES 60 /* of a thread that refuses, over 0.1 s */
#define CPU_FIELD     39 /* of a thread's stat */
#define CLOCK_SLEW    2000 /* the monotonic clock may be slowed by one part in this */
#define WAIT_FOR_FUTEXES 449
#define LOCK_PI	      6
#define WITH_A_DEADLINE (1 << LOCK_PI | 1 << 9 | 1 << 11 | 1 << 13)
#define SIZE_FIELD    23
#define EXIT_SIGNAL_FIELD 38
#define SAME_MEMORY   1
#define BY_WALL_CLOCK 256
#define FAR_OFF_SECONDS 86400
#define RESTART_FROM_BLOCK -516
#define BLOCKED_IF_PARKED (1UL << 31) /* signal 32, which the C library lets no program block */

struct parked {
	long thread; /* 0 until it is parked */
	unsigned long mask;
	long control_room, nanoseconds_left; /* -1 if unknown. Less than that is the time for which it has slept. */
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
	long slept, sleeps; /* just before it was interrupted: for how long, and how often it had */
	bool was_stopped;
	bool is_gathered; /* CRIU has come to its process, all of whose threads are held */
	bool is_early; /* interrupted before CRIU came to it, and not yet seen stopped */
	bool is_unlisted; /* by CRIU, which must not find a thread gone once it has listed it */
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

static char *stat_field(int thread, char text[2048], int number)
{
	char *at;

	text[max(read_proc(thread, "stat", text, 2047, 0), 0L)] = 0;
	for (at = strrchr(text, ')'); at && number > 2; number--)
		at = strchr(at + 1, ' ');
	return at ? at + 1 : "";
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

/* The scheduler's record of when a thread last ran, by its CPU's own clock, and of how often it has slept. */
static bool last_run(int thread, long *nanoseconds, long *sleeps)
{
	char text[4096] = {}, *at;
	long milli;

	read_proc(thread, "sched", text, sizeof(text) - 1, 0);
	if (!(at = strstr(text, "-\nse.exec_start")) || sscanf(at, "%*[^:]: %ld.%ld", &milli, nanoseconds) != 2)
		return false;
	*nanoseconds += milli * 1000000;
	return (at = strstr(at, "\nnr_voluntary_switches")) && sscanf(at, "%*[^:]: %ld", sleeps) == 1 && milli;
}

static long monotonic_time(void)
{
	struct timespec now;

	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * 1000000000 + now.tv_nsec;
}

/* Only a thread that runs there can read it. Zero if that fails. */
static long clock_of_cpu(int cpu)
{
	cpu_set_t any, one;
	long now, sleeps;

	if (sched_getaffinity(0, sizeof(any), &any))
		return 0;
	CPU_ZERO(&one);
	CPU_SET(cpu, &one);
	if (sched_setaffinity(0, sizeof(one), &one) || !last_run(getpid(), &now, &sleeps))
		now = 0;
	sched_setaffinity(0, sizeof(any), &any);
	return now;
}

/*
 * Most waits do not say how much of their time is left. A CPU's clock may run slow, but never fast.
 * One reading of it serves for all the threads that were asleep by then.
 */
static long time_asleep(int thread, long *sleeps)
{
	static struct reading { long clock, made_at; } readings[CPU_SETSIZE], *it;
	long then, slept;
	unsigned cpu;

	if (!last_run(thread, &then, sleeps) || (cpu = atoi(stat_field(thread, (char[2048]){}, CPU_FIELD))) >= CPU_SETSIZE)
		return 0;
	if ((it = readings + cpu)->clock <= then)
		it->clock = clock_of_cpu(cpu), it->made_at = monotonic_time();
	if (it->clock <= then)
		return 0;
	slept = it->clock - then;
	return slept - slept / CLOCK_SLEW + monotonic_time() - it->made_at;
}

/* Those whose timeouts would begin anew, as in drivers/sandbox/freezer/timeouts.py. Most of a futex's do not. */
static bool may_be_timed(int number, unsigned long arguments[2])
{
	return number == SYS_futex ? !(arguments[1] & 0x7f) : number >= 0 && number != SYS_wait4 && number != SYS_pause;
}

/* A parent's wait for a stop clears the code that Linux shows from 5.17. See stops.h. */
static int note_stop(int pid)
{
	struct utsname system;
	char text[2048];
	bool is_heard;

	if (!interrupted_thread(pid)->was_stopped)
		return 0;
	is_heard = *stat_field(pid, text, 52) == '0' && !uname(&system) && strverscmp(system.release, "5.17") >= 0;
	sprintf(text, is_heard ? "heard-stop-%d" : "signalled-stop-%d", pid);
	if (!mknodat(get_service_fd(IMG_FD_OFF), text, 0600, 0))
		return 0;
	pr_perror("The image cannot be written");
	return -1;
}

/* As a leak check starts, to trace the program: it has the same memory, or none by now, and sends no signal at its end. */
static bool has_helper(int thread)
{
	bool is_found = false;
	char text[2048];
	FILE *children;
	int child;

	sprintf(text, "/proc/%d/task/%d/children", thread, thread);
	if (!(children = fopen(text, "r")))
		return false;
	while (!is_found && fscanf(children, "%d", &child) == 1)
		is_found = *stat_field(child, text, EXIT_SIGNAL_FIELD) == '0' &&
			   (!syscall(SYS_kcmp, thread, child, SAME_MEMORY, 0, 0) || *stat_field(child, text, SIZE_FIELD) == '0');
	fclose(children);
	return is_found;
}

static bool any_thread_has_helper(int pid)
{
	struct pid *all = NULL;
	int count = 0;

	for (parse_threads(pid, &all, &count); count && !has_helper(all[count - 1].real);)
		count--;
	xfree(all);
	if (count)
		pr_err("Process %d has a helper that may trace it, as in a check for leaks\n", pid);
	return count;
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
		it->was_stopped = !syscall(SYS_tgkill, thread, thread, 0) && *stat_field(thread, (char[2048]){}, 3) == 'T';
		barrier(); /* a handler reads the list */
		interrupted = it, length += sizeof(it->record);
	}
	if (it->record.thread)
		return 0;
	if ((number = sleeps_in(thread, arguments)) == SYS_restart_syscall)
		it->resumed_call = resumed_call(thread, arguments[0]);
	it->slept = may_be_timed(number, arguments) ? time_asleep(thread, &it->sleeps) : 0;
	if (number == SYS_recvmsg)
		read_proc(thread, "mem", &it->record.control_room, sizeof(long),
			  (it->message = arguments[1]) + offsetof(struct msghdr, msg_controllen));
	if (pwrite(parked_file, &it->record, sizeof(it->record), it->offset) == sizeof(it->record))
		return 0;
	pr_perror("The image cannot be written");
	return -1;
}

#include "tidepool/fifo_waits.h"

/* An exec that ends other threads can make the kernel forget that its own was interrupted. */
static bool interrupt_after_exec(int thread)
{
	return wait4(thread, NULL, WNOHANG | __WALL, NULL) > 0 && !ptrace(PTRACE_INTERRUPT, thread, 0, 0) &&
	       !ptrace(PTRACE_CONT, thread, 0, 0);
}

/*
 * Interrupts those that are not yet ours, and returns whether any has yet to stop.
 * The first goes last, or another would take a signal that Linux gives to the first.
 */
static bool interrupt_threads(int first, bool tries_again)
{
	struct pid *all = NULL;
	bool any_runs = false;
	int count = 0;

	for (parse_threads(first, &all, &count); count--;) {
		int thread = all[count].real;
		siginfo_t news = {};

		if (!waitid(P_PID, thread, &news, WEXITED | WSTOPPED | WNOHANG | WNOWAIT | __WALL)) {
			any_runs |= !news.si_pid || (news.si_status >> 8 == PTRACE_EVENT_EXEC && interrupt_after_exec(thread));
			continue;
		}
		if (is_spared(thread))
			continue;
		if (note_call(thread))
			break;
		interrupted_thread(thread)->is_unlisted = thread != first;
		if (ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACEEXEC)) {
			any_runs |= tries_again && (errno == ESRCH || may_be_held_by_init(thread));
			continue;
		}
		any_runs = true;
		if (!(interrupted_thread(thread)->is_early = !ptrace(PTRACE_INTERRUPT, thread, 0, 0)))
			ptrace(PTRACE_INTERRUPT, first, 0, 0); /* an exec has just given it that id */
	}
	xfree(all);
	return any_runs;
}

/*
 * All of a process's threads stop before any is parked, since one that is in exec would take the first's place.
 * This polls, as nothing wakes a wait for an id that an exec has given up. One look can miss a new thread.
 */
static void gather(int process, bool (*interrupt)(int, bool))
{
	for (int still = 0, nap = 10, looks = 0; still < 2 && !alarm_timeouted(); looks++)
		if (!(still = interrupt(process, looks < MOST_SEIZURES) ? 0 : still + 1))
			usleep(nap = min(2 * nap, 2000));
}

/* A child of vfork runs on until its exec, as its parent cannot stop before. */
static bool interrupt_everyone(int first, bool tries_again)
{
	DIR *all = opendir("/proc");
	bool any_runs = !all;
	struct dirent *each;
	char text[2048];

	while (all && (each = readdir(all))) {
		int process = atoi(each->d_name);
		struct interrupted *it = interrupted_thread(process);

		if (process < root_item->pid->real || process == getpid() || (it && it->is_gathered) ||
		    *stat_field(process, text, 3) == 'Z')
			continue;
		if (process != first && !(it && it->is_early) &&
		    (!syscall(SYS_kcmp, process, atoi(stat_field(process, text, 4)), SAME_MEMORY, 0, 0) || has_helper(process)))
			any_runs |= tries_again;
		else
			any_runs |= interrupt_threads(process, tries_again);
	}
	if (all)
		closedir(all);
	return any_runs;
}

static int before_interrupt(int thread)
{
	struct interrupted *it = interrupted_thread(thread);

	if (!syscall(SYS_tgkill, thread, thread, 0) && waiters != REFUSED) {
		if (any_thread_has_helper(thread))
			return -1;
		if (!(it && it->is_gathered))
			gather(thread, interrupt_threads);
		if (waiters == SPARED) {
			gather(thread, interrupt_everyone);
			if (ask_about_waiters())
				gather(thread, interrupt_threads);
		}
		if ((it = interrupted_thread(thread)))
			it->is_gathered = true;
	}
	if (waiters == REFUSED)
		return -1;
	return it && it->is_early ? 1 : note_call(thread);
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

/* Of a wait until a certain time, as in drivers/snapshot/spared_waits.py, and otherwise -1. */
static long time_to_deadline(int thread, const struct user_regs_struct *regs)
{
	int number = regs->orig_rax, command = regs->rsi & 0x7f;
	struct timespec deadline, now;
	unsigned clock = -1;

	if (number == SYS_futex && command < 32 && WITH_A_DEADLINE >> command & 1)
		clock = !(regs->rsi & BY_WALL_CLOCK || command == LOCK_PI);
	else if (number == SYS_clock_nanosleep && regs->rsi & TIMER_ABSTIME)
		clock = regs->rdi;
	else if (number == WAIT_FOR_FUTEXES)
		clock = regs->r8;
	if (clock > CLOCK_MONOTONIC || clock_gettime(clock, &now) ||
	    read_proc(thread, "mem", &deadline, sizeof(deadline), number == SYS_clock_nanosleep ? regs->rdx : regs->r10) != sizeof(deadline) ||
	    deadline.tv_sec < now.tv_sec || deadline.tv_sec > now.tv_sec + FAR_OFF_SECONDS)
		return -1;
	return max((deadline.tv_sec - now.tv_sec) * 1000000000 + deadline.tv_nsec - now.tv_nsec, 0L);
}

static void park_if_in_call(struct interrupted *it)
{
	struct user_regs_struct regs;
	long then, sleeps, left;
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
	if (it->slept && last_run(it->thread, &then, &sleeps) && sleeps == it->sleeps + 1) /* so it is the same call */
		it->record.nanoseconds_left = -1 - it->slept;
	if (instruction != INT_80 && (left = time_to_deadline(it->thread, &regs)) >= 0)
		it->record.nanoseconds_left = left;
	park(it, regs, regs.rip - 2);
}

/*
 * Neither a process's end nor its exec completes until the tracer has collected its other threads.
 * This is a handler, since the engine may meanwhile wait for that process, or to seize it.
 */
static void collect_dead_siblings(int number)
{
	int error = errno;

	for (struct interrupted *it = interrupted; it; it = it->next) {
		siginfo_t news = {};

		if (it->is_unlisted && !waitid(P_PID, it->thread, &news, WEXITED | WNOHANG | WNOWAIT | __WALL) &&
		    (news.si_code == CLD_EXITED || news.si_code == CLD_KILLED || news.si_code == CLD_DUMPED))
			wait4(it->thread, NULL, WNOHANG | __WALL, NULL);
	}
	errno = error;
}

/* Once a thread is interrupted it must be seen stopped, however late. Only a vfork or an exec may be given up on. */
static pid_t wait_and_park(pid_t thread, int *status, int flags, struct rusage *usage)
{
	struct interrupted *it = interrupted_thread(thread);
	pid_t got = wait4(thread, status, flags, usage);
	unsigned long arguments[2];

	if (got < 0 && errno == EINTR) {
		int number = sleeps_in(thread, arguments);

		if (number == SYS_vfork || number == SYS_clone || number == SYS_clone3 || number == SYS_execve)
			return errno = EINTR, -1;
		alarm(0);
		got = wait4(thread, status, flags, usage);
		alarm(opts.timeout);
	}
	if (it)
		it->is_early = it->is_unlisted = false;
	if (got > 0 && WIFSTOPPED(*status) && has_helper(thread))
		kill(-1, SIGKILL), abort(); /* it has just begun, and may have been refused, so the instance is lost */
	if (got > 0 && WIFSTOPPED(*status) && *status >> 16 == PTRACE_EVENT_STOP)
		park_if_in_call(it);
	return got;
}

static int begin_parking(void)
{
	prctl(PR_SET_TIMERSLACK, 1); /* or each nap of `gather` would be 50 microseconds longer */
	compel_before_interrupt = before_interrupt, compel_wait = wait_and_park;
	sigaction(SIGCHLD, &(struct sigaction){ .sa_handler = collect_dead_siblings, .sa_flags = SA_RESTART | SA_NOCLDSTOP }, NULL);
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
	signal(SIGCHLD, SIG_DFL);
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
	unsigned long pause_at = 0, mask;

	if (waiters == REFUSED)
		return -1;
	/* A thread that was too new to be stopped first may have executed a program. */
	if (interrupted_thread(process->pid->real)->record.thread &&
	    (ptrace(PTRACE_GETSIGMASK, process->pid->real, sizeof(mask), &mask) || !(mask & BLOCKED_IF_PARKED))) {
		pr_err("Process %d has ended or begun another program\n", process->pid->real);
		return -1;
	}
	if (note_stop(process->pid->real))
		return -1;
	for (int i = 0; i < process->nr_threads; i++)
		pause_at = pause_at ?: interrupted_thread(process->threads[i].real)->pause_at;
	if (!pause_at && has_waiters() && !(pause_at = any_syscall(process->pid->real))) {
		pr_err("Process %d cannot be held until others are back at their FIFOs\n", process->pid->real);
		return -1;
	}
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
