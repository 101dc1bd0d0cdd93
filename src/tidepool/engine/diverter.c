/* A library of process 1, which sends a thread from a trapped call into the shim. See identity/traps.py.
 *
 * It traces the thread only for that moment. A tracer that stayed would make ignored signals cut calls short. */
// cc: -shared -fPIC -nostdlib -ffreestanding -fno-stack-protector
#include <linux/ptrace.h>
#include <linux/seccomp.h>
#include <linux/wait.h>

#include "shim/shim.h"

enum { R10 = 7, R9, R8, RAX, RCX, RDX, RSI, RDI, ORIG_RAX, RIP, REGISTERS = 27 };
enum { RESTART = -512, ALWAYS_RESTART = -513 }; /* results that the kernel acts on if the thread is about to stop */
enum { TRAPPED = 4, STOPPED, LAST_SIGNAL = 64, AT_CALL = 0x85 };
#define SEND 0xc0182101

static long next_stop(long thread) {
    struct { int number, error, code, unused, pid, user, status, rest[25]; } event;
    long error;
    while ((error = SYS(waitid, P_PID, thread, &event, WSTOPPED | WEXITED | WNOWAIT | __WALL)) == -EINTR) {}
    return error || (event.code != TRAPPED && event.code != STOPPED) ? -ESRCH : event.status;
}

static int transfer(long call, long thread, const void *here, long there, long size) {
    return sys6(call, thread, (long)(long[]){(long)here, size}, 1, (long)(long[]){there, size}, 1, 0) == size;
}

/* Has the thread map room for the shim, by the instruction that it was trapped at. */
static int make_room(long thread, const long *trapped) {
    long at[REGISTERS], mask, everything = -1;
    memcpy(at, trapped, sizeof at);
    at[RIP] -= 2, at[ORIG_RAX] = -1, at[RAX] = __NR_mmap, at[RDI] = CODE, at[RSI] = (long)TABLE - CODE;
    at[RDX] = PROT_READ | PROT_WRITE | PROT_EXEC, at[R10] = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    at[R8] = -1, at[R9] = 0;
    SYS(ptrace, PTRACE_GETSIGMASK, thread, sizeof mask, &mask);
    SYS(ptrace, PTRACE_SETSIGMASK, thread, sizeof mask, &everything);
    SYS(ptrace, PTRACE_SETREGS, thread, 0, at);
    for (long stops = 0, stop = AT_CALL; stops < 2; stops += stop == AT_CALL) /* a SIGSTOP takes effect on release */
        if (SYS(ptrace, PTRACE_SYSCALL, thread, 0, stop <= LAST_SIGNAL ? stop : 0) || (stop = next_stop(thread)) < 0) return 0;
    SYS(ptrace, PTRACE_SETSIGMASK, thread, sizeof mask, &mask);
    return !SYS(ptrace, PTRACE_GETREGS, thread, 0, at) && at[RAX] == CODE;
}

struct caller { long site; uint8_t before[sizeof((struct place){0}.before)]; };

/* Returns a negative error if the thread cannot be traced, and 1 if it was killed while it was. */
EXPORT long divert(long listener, long call, long thread, long number, long way_in, const char *shim, long size,
                   struct caller *caller) {
    long at[REGISTERS], error = SYS(ptrace, PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD);
    char byte = 0;
    caller->site = 0;
    if (error) return error;
    SYS(ptrace, PTRACE_INTERRUPT, thread);
    SYS(ioctl, listener, SEND, (&(struct seccomp_notif_resp){call, ALWAYS_RESTART}));
    /* Before Linux 5.19 a signal can take it away meanwhile. It will be back. */
    if (next_stop(thread) >= 0 && !SYS(ptrace, PTRACE_GETREGS, thread, 0, at) && at[ORIG_RAX] == number &&
        (at[RAX] == RESTART || at[RAX] == ALWAYS_RESTART)) {
        caller->site = at[RIP] - 2;
        transfer(__NR_process_vm_readv, thread, caller->before, caller->site - sizeof caller->before, sizeof caller->before);
        if (transfer(__NR_process_vm_readv, thread, &byte, CODE, 1) ||
            (make_room(thread, at) && transfer(__NR_process_vm_writev, thread, shim, CODE, size)))
            at[RAX] = number, at[RCX] = at[RIP], at[RIP] = way_in;
        else
            at[RAX] = -ENOMEM;
        at[ORIG_RAX] = -1;
        SYS(ptrace, PTRACE_SETREGS, thread, 0, at);
    }
    return SYS(ptrace, PTRACE_DETACH, thread) != 0;
}
