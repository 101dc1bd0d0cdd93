/* Two ways to end a write watch before an mremap needs its mappings joined. See journal/bugs/9802.
 * cc -O2 -pthread mremap_watch.c && for way in unwatched watched event seccomp; do ./a.out $way; done */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20, WP_ASYNC = 1 << 15, WAIT_KILLABLE_RECV = 1 << 5, CALLS = 100000 };
static const char *way;
static _Atomic int watch = -1, listener;

static int is(const char *name) { return !strcmp(way, name); }
static void need(int worked, const char *what) { if (!worked) perror(what), exit(2); }
static void nothing(int number) {}

static char *map(char *at, size_t size) {
    at = mmap(at, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
    need(at != MAP_FAILED, "mmap");
    return at;
}

static void end_watch(void) {
    int old = __atomic_exchange_n((int *)&watch, -1, __ATOMIC_SEQ_CST);
    if (old >= 0) close(old);
}

static void *on_event(void *its) {
    struct pollfd it = {(long)its, POLLIN};
    while (watch == it.fd && poll(&it, 1, 10) < 1) {}
    if (it.revents & POLLIN) end_watch(); /* which lets the thread go on */
    return NULL;
}

static void *on_calls(void *unused) {
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
        end_watch();
        struct seccomp_notif_resp go_on = {call.id, 0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &go_on);
    }
}

static pthread_t begin_watch(char *at, size_t size) {
    pthread_t thread = 0;
    if (is("unwatched")) return thread;
    struct uffdio_api api = {UFFD_API, WP_ASYNC | (is("event") ? UFFD_FEATURE_EVENT_UNMAP : 0)};
    struct uffdio_register range = {{(size_t)at, size}, UFFDIO_REGISTER_MODE_WP};
    watch = syscall(SYS_userfaultfd, O_NONBLOCK | UFFD_USER_MODE_ONLY);
    need(!ioctl(watch, UFFDIO_API, &api) && !ioctl(watch, UFFDIO_REGISTER, &range), "userfaultfd");
    if (is("event")) pthread_create(&thread, NULL, on_event, (void *)(long)watch);
    return thread;
}

static void hand_over_mremap(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_mremap, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    struct sock_fprog filter = {4, rules};
    sigset_t all, before;
    pthread_t thread;
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER | WAIT_KILLABLE_RECV, &filter);
    need(listener >= 0, "seccomp");
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_create(&thread, NULL, on_calls, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
}

/* Watches 8 MiB, maps one more at `offset`, and resizes the whole. Below 0, it only frees a part. */
static void try(const char *name, int offset) {
    char *at = map(NULL, 64 * MIB);
    memset(at, 1, 8 * MIB);
    pthread_t thread = begin_watch(at, 8 * MIB);
    munmap(at + 8 * MIB, 56 * MIB); /* only now, or the thread's stack could go there */
    if (offset < 0) {
        munmap(at, MIB);
        printf("  %s: the watch %s\n", name, watch < 0 ? "is gone" : "stays");
    } else {
        size_t size = (offset < 8 ? 8 : 9) * MIB;
        map(at + offset * MIB, MIB);
        printf("  %s: %s\n", name, mremap(at, size, 2 * size, MREMAP_MAYMOVE) == MAP_FAILED ? strerror(errno) : "works");
    }
    end_watch();
    if (thread) pthread_join(thread, NULL);
}

int main(int count, char **words) {
    printf("%s\n", way = words[1]);
    if (is("seccomp")) hand_over_mremap();
    try("mapped over a part", 1), try("mapped beside", 8), try("after a free", -1);
    struct timespec from, to;
    char *at = map(NULL, MIB);
    int failed = 0;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, NULL); /* as Python's, without SA_RESTART */
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
    clock_gettime(CLOCK_MONOTONIC, &from);
    for (int n = 0; n < CALLS; n++) failed += mremap(at, MIB, MIB, 0) == MAP_FAILED;
    clock_gettime(CLOCK_MONOTONIC, &to);
    double seconds = to.tv_sec - from.tv_sec + (to.tv_nsec - from.tv_nsec) / 1e9;
    printf("  under a timer of 100 Hz: %d of %d calls failed, %.1f us each\n", failed, CALLS, seconds * 1e6 / CALLS);
}
