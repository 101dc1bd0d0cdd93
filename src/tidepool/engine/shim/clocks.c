/* CPU time. The kernel counts a restored process's from nothing, so what it had spent before is added. */
#include <linux/resource.h>
#include <linux/time.h>
#include <linux/times.h>

long start_of(long id), clock_of_timer(long timer);

struct task *find_task(long id) {
    for (long i = 0; i < TABLE->task_count; i++)
        if (ROW(task, tasks, i)->id == id) return ROW(task, tasks, i);
    return NULL;
}

/* Its id may have gone to another since, though not within a few ticks. */
static int still_exists(const struct task *task) {
    if (SYS(kill, task->id, 0) == -ESRCH) return 0;
    int64_t *checked = &STATE->checked[task->id & (COUNT(STATE->checked) - 1)];
    int64_t now = SYS(times, 0) >> 3 << 24 | task->id;
    if (*checked == now) return 1;
    long start = start_of(task->id);
    if (start >= 0 && start != task->start) return 0;
    *checked = now;
    return 1;
}

static struct task *restored(long id) {
    struct task *task = find_task(id);
    return task && still_exists(task) ? task : NULL;
}

/* A child's time passes to its parent when that reaps it. */
struct spent spent_by_children(const struct task *task) {
    struct spent sum = task->children;
    for (long i = 0; i < TABLE->task_count; i++) {
        struct task *other = ROW(task, tasks, i), *step = other;
        for (long depth = 0; step && step->parent && depth < TABLE->task_count && !still_exists(step); depth++) {
            if (step->parent == task->id) {
                sum.user += other->process.user + other->children.user;
                sum.system += other->process.system + other->children.system;
                break;
            }
            step = find_task(step->parent);
        }
    }
    return sum;
}

static void add_time(struct __kernel_old_timeval *time, int64_t nanoseconds) {
    int64_t sum = time->tv_sec * 1000000 + time->tv_usec + nanoseconds / 1000;
    time->tv_sec = sum / 1000000, time->tv_usec = sum % 1000000;
}

static void add_usage(struct rusage *usage, struct spent spent) {
    add_time(&usage->ru_utime, spent.user), add_time(&usage->ru_stime, spent.system);
}

static void add_nanoseconds(struct __kernel_timespec *time, int64_t more) {
    int64_t sum = time->tv_sec * BILLION + time->tv_nsec + more;
    time->tv_sec = sum / BILLION, time->tv_nsec = sum % BILLION;
}

static void correct_clock(int clock, struct __kernel_timespec *time) {
    if (clock == CLOCK_MONOTONIC_RAW) return add_nanoseconds(time, TABLE->raw);
    int is_thread = clock < 0 ? clock & 4 : clock == CLOCK_THREAD_CPUTIME_ID, id = clock < 0 ? ~(clock >> 3) : 0;
    if (clock < 0 && (clock & 7) == 3) return; /* a device's */
    struct task *task = restored(id ? id : is_thread ? SYS(gettid, 0) : SYS(getpid, 0));
    if (!task) return;
    struct spent *spent = is_thread ? &task->thread : &task->process;
    add_nanoseconds(time, clock < 0 && (clock & 3) == 1 ? spent->user : spent->total);
}

static void correct_usage(int who, struct rusage *usage) {
    struct task *task = restored(who == RUSAGE_THREAD ? SYS(gettid, 0) : SYS(getpid, 0));
    if (task) add_usage(usage, who == RUSAGE_THREAD ? task->thread : who == RUSAGE_SELF ? task->process : spent_by_children(task));
}

static void correct_times(struct tms *times) {
    struct task *task = restored(SYS(getpid, 0));
    if (!task) return;
    struct spent children = spent_by_children(task);
    times->tms_utime += task->process.user / TICK, times->tms_stime += task->process.system / TICK;
    times->tms_cutime += children.user / TICK, times->tms_cstime += children.system / TICK;
}

/* A wait cannot be made again, so it notes first which children are still those that were restored. */
static long wait_call(const struct call *call) {
    int *information = (int *)call->c;
    uint64_t gone[16] = {0};
    long restores = TABLE->restores;
    for (long i = 0; i < TABLE->task_count && i < 64 * COUNT(gone); i++)
        if (ROW(task, tasks, i)->parent && !still_exists(ROW(task, tasks, i))) gone[i / 64] |= 1UL << i % 64;
    long result = as_asked_and_waiting(call);
    if (result < 0) return result;
    struct rusage *usage = (void *)(call->number == __NR_wait4 ? call->d : call->e);
    struct task *task = find_task(call->number == __NR_wait4 ? result : information ? information[4] : 0);
    if (!task || !task->parent) return result;
    uint64_t index = task - ROW(task, tasks, 0);
    if (restores == TABLE->restores && index < 64 * COUNT(gone) && gone[index / 64] >> index % 64 & 1) return result;
    add_usage(usage, task->process), add_usage(usage, spent_by_children(task));
    return result;
}

long clock_call(const struct call *call) {
    if (call->number == __NR_wait4 || call->number == __NR_waitid) return wait_call(call);
    long result = 0;
    UNTIL_UNDISTURBED {
        if ((result = as_asked(call)) < 0) break;
        if (call->number == __NR_clock_gettime) correct_clock(call->a, (void *)call->b);
        if (call->number == __NR_getrusage) correct_usage(call->a, (void *)call->b);
        if (call->number == __NR_times && call->a) correct_times((void *)call->a);
        if (call->number == __NR_times) result += TABLE->ticks;
        BARRIER();
    }
    return result;
}

static int is_cpu_clock(int clock) {
    return clock < 0 ? (clock & 7) != 3 : clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}

/* Nanoseconds until the job's clock shows that time, or -1 if the kernel is to refuse it. */
static int64_t time_until(int clock, const struct __kernel_timespec *then) {
    struct __kernel_timespec now;
    if (!is_cpu_clock(clock) || !can_read(then, sizeof *then) || (uint64_t)then->tv_sec >> 32 ||
        (uint64_t)then->tv_nsec >= BILLION || clock_call(&(struct call){__NR_clock_gettime, clock, (long)&now}))
        return -1;
    int64_t left = (then->tv_sec - now.tv_sec) * BILLION + then->tv_nsec - now.tv_nsec;
    return left < 0 ? 0 : left;
}

/* In brief steps, since a snapshot starts one afresh. */
long sleep_until(const struct call *call) {
    for (int64_t left; (left = time_until(call->a, (void *)call->c)) >= 0;) {
        struct __kernel_timespec step = {0, left < TICK ? left : TICK};
        long error = SYS(clock_nanosleep, call->a, 0, &step);
        if (error || !left) return error;
        if (STATE->has_put_off && STATE->put_off[SYS(gettid, 0) % COUNT(STATE->put_off)] == SYS(gettid, 0)) return -EINTR;
    }
    return as_asked(call);
}

/* The kernel is given the time that is left, which means the same on every host. */
long set_timer(const struct call *call) {
    struct __kernel_itimerspec *asked = (void *)call->c, wanted;
    int64_t left = can_read(asked, sizeof *asked) ? time_until(clock_of_timer((int)call->a), &asked->it_value) : -1;
    if (left < 0 || !(asked->it_value.tv_sec | asked->it_value.tv_nsec)) return as_asked(call);
    wanted = (struct __kernel_itimerspec){asked->it_interval, {left / BILLION, left % BILLION + !left}};
    return SYS(timer_settime, call->a, call->b & ~TIMER_ABSTIME, &wanted, call->d);
}

/* For process 1. */
EXPORT int64_t earlier_thread_time(long thread) {
    struct task *task = restored(thread);
    return task ? task->thread.total : 0;
}

EXPORT int64_t shown_cpu_time(long process) {
    struct __kernel_timespec time = {0};
    clock_call(&(struct call){__NR_clock_gettime, ~process * 8 | 2, (long)&time});
    return time.tv_sec * BILLION + time.tv_nsec;
}

EXPORT int64_t shown_ticks(void) { return clock_call(&(struct call){__NR_times}); }
