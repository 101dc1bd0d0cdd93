/* Ways to catch a `stat`, each doing no more than make the call: what it costs, and how it goes wrong.
 *
 *     cc -O2 -o catching catching.c && ./catching
 */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define COOKIE 0x7d1e
#define CALLS 50000

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static long look(long cookie) {
    struct stat status;
    return syscall(SYS_stat, "/usr/bin/env", &status, 0L, 0L, 0L, cookie);
}

static int filter(unsigned action) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_ABS, 0),  BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_stat, 0, 3),
        BPF_STMT(BPF_LD | BPF_ABS, 56), BPF_JUMP(BPF_JMP | BPF_JEQ, COOKIE, 1, 0),
        BPF_STMT(BPF_RET, action),      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    int flags = action == SECCOMP_RET_USER_NOTIF ? SECCOMP_FILTER_FLAG_NEW_LISTENER | 32 : 0;
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &(struct sock_fprog){6, steps});
}

static void nothing(int number) {}
static void on_trap(int number, siginfo_t *info, void *context) {
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_RAX] = look(COOKIE);
}

static void listen_to(int listener) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (;;) {
        struct seccomp_notif call = {0};
        if (!ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call))
            ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){call.id, .flags = 1});
    }
}

static void measure(const char *name, unsigned action) {
    if (action == SECCOMP_RET_TRACE) ptrace(PTRACE_TRACEME), raise(SIGSTOP);
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = on_trap, .sa_flags = SA_SIGINFO}, NULL);
    int listener = action ? filter(action) : 0, interrupted = 0;
    if (listener > 0 && !fork()) listen_to(listener);
    double began = now();
    for (int i = 0; i < CALLS; i++) look(0);
    printf("\n%-14s %6.2f us", name, (now() - began) / CALLS);

    sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    for (int i = 0; i < CALLS; i++) interrupted += look(0) && errno == EINTR;
    printf("; %d of %d failed under a 1 kHz timer", interrupted, CALLS);

    signal(SIGALRM, SIG_IGN);
    if (epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 20)) printf("; an ignored signal failed epoll_wait");
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    exit(look(0));
}

int main(void) {
    struct { const char *name; unsigned action; } ways[] = {
        {"no filter", 0},          {"filter passes", SECCOMP_RET_ALLOW}, {"SIGSYS", SECCOMP_RET_TRAP},
        {"tracer", SECCOMP_RET_TRACE}, {"listener", SECCOMP_RET_USER_NOTIF}};
    setbuf(stdout, NULL);
    for (int i = 0, child, status; i < 5; i++) {
        if (!(child = fork())) measure(ways[i].name, ways[i].action);
        while (waitpid(child, &status, 0) > 0 && WIFSTOPPED(status)) {
            if (WSTOPSIG(status) == SIGSTOP) ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESECCOMP);
            ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status) == SIGALRM ? SIGALRM : 0);
        }
        if (WIFSIGNALED(status)) printf("; killed when it blocked signals");
    }
    puts("");
}
