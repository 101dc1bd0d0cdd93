/* The kernel's price for each step that a new program of a restored job must take.
 *
 *     gcc -O2 drills/bench/shim_floor.c -o floor && taskset -c 0 ./floor
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { TURNS = 5000, PAGE = 4096 };
static int listener, program;

static double cpu_microseconds(int who) {
    struct rusage used;
    getrusage(who, &used);
    return (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1e6 + used.ru_utime.tv_usec + used.ru_stime.tv_usec;
}

/* A call is handed over, and its thread's registers are changed. */
static void trip(void) {
    struct seccomp_notif call = {0};
    struct user_regs_struct registers;
    ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call);
    ptrace(PTRACE_SEIZE, call.pid, 0, 0), ptrace(PTRACE_INTERRUPT, call.pid, 0, 0);
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){call.id});
    waitpid(call.pid, NULL, 0);
    ptrace(PTRACE_GETREGS, call.pid, 0, &registers), ptrace(PTRACE_SETREGS, call.pid, 0, &registers);
    ptrace(PTRACE_DETACH, call.pid, 0, 0);
}

static void map_shim(void) {
    volatile char *shim = mmap((void *)0x552000000000, 16 * PAGE, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int page = 0; page < 5; page++) shim[page * PAGE] = 1;
    munmap((void *)shim, 16 * PAGE);
}

static void rewrite(void) {
    char *code = mmap(NULL, 3 * PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_POPULATE, program, 0);
    mprotect(code + PAGE, PAGE, 7), code[PAGE] = 1, mprotect(code + PAGE, PAGE, PROT_READ | PROT_EXEC);
    munmap(code, 3 * PAGE);
}

static void only_map(void) {
    munmap(mmap(NULL, 3 * PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_POPULATE, program, 0), 3 * PAGE);
}

static double cost(void (*step)(void)) {
    double before = cpu_microseconds(RUSAGE_SELF);
    for (int turn = 0; turn < TURNS; turn++) step();
    return (cpu_microseconds(RUSAGE_SELF) - before) / TURNS;
}

int main(void) {
    struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getppid, 0, 1),
                                  BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    program = open("/proc/self/exe", O_RDONLY);
    printf("mapping the shim: %.1f us\nrewriting a page: %.1f us\n", cost(map_shim), cost(rewrite) - cost(only_map));
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                       SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &(struct sock_fprog){4, steps});
    pid_t caller = fork();
    while (!caller) syscall(SYS_getppid);
    double ours = cost(trip);
    kill(caller, SIGKILL), wait(NULL);
    printf("a trip: %.1f us\n", ours + cpu_microseconds(RUSAGE_CHILDREN) / TURNS);
}
