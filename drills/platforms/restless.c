/* Uses what the kernel and the CPU give a process, in a tight loop. It prints "well", or what went wrong.
 * With an argument it spends half its time in a signal handler, which has mostly interrupted the vDSO. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <math.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

volatile double angle = 0.5;

static void linger(int number) {
    usleep(20000);
    ualarm(20000, 0);
}

static long read_clock(void) {
    struct timespec at;
    assert(!clock_gettime(CLOCK_MONOTONIC, &at));
    return at.tv_sec * 1000000000 + at.tv_nsec;
}

static void visit_cpus(void) {
    cpu_set_t all, one;
    sched_getaffinity(0, sizeof all, &all);
    for (int cpu = 0, visits = 0; cpu < CPU_SETSIZE && visits < 2; cpu++)
        if (CPU_ISSET(cpu, &all)) {
            CPU_ZERO(&one);
            CPU_SET(cpu, &one);
            assert(!sched_setaffinity(0, sizeof one, &one));
            assert(sched_getcpu() == cpu);
            visits++;
        }
    sched_setaffinity(0, sizeof all, &all);
}

int main(int count, char **words) {
    char guard[4096];
    double sine = sin(angle);
    long last = 0;
    memset(guard, 'g', sizeof guard);
    if (count > 1) signal(SIGALRM, linger), linger(0);
    while (access("stop", F_OK)) {
        for (int turn = 0; turn < 5000; turn++) {
            struct timespec step = {};
            long now = read_clock();
            assert(now >= last && !clock_getres(CLOCK_MONOTONIC, &step) && step.tv_nsec && time(NULL) > 1e9);
            assert(sin(angle) == sine);
            last = now;
        }
        visit_cpus();
        close(creat("ready", 0644));
    }
    assert(fabs(atan2(angle, angle) * 4 - M_PI) < 1e-9); /* which is bound only now */
    for (int at = 0; at < sizeof guard; at++) assert(guard[at] == 'g');
    puts("well");
}
