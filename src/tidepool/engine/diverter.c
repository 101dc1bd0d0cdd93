/* A library of process 1, which sends a thread from a trapped call into the shim. See identity/traps.py.
 *
 * A new program is led there by a few instructions that are written after its call. Any other thread is traced, which
 * wakes each side several times, and only for that moment: a tracer that stayed would make ignored signals cut calls short. */
// cc: -shared -fPIC -nostdlib -ffreestanding -fno-stack-protector
#include <linux/audit.h>
#include <linux/ptrace.h>
#include <linux/seccomp.h>
#include <linux/wait.h>

#include "shim/shim.h"

enum { R10 = 7, R9, R8, RAX, RCX, RDX, RSI, RDI, ORIG_RAX, RIP, REGISTERS = 27 };
enum { RESTART = -512, ALWAYS_RESTART = -513 }; /* results that the kernel acts on if the thread is about to stop */
enum { TRAPPED = 4, STOPPED, LAST_SIGNAL = 64, AT_CALL = 0x85 };
enum { HELD = 1, SERVED = 2, AFTER_A_CALL_OFF = 4, RESTORED = 0x7d1e }; /* also in traps.py */
enum { RECEIVE = 0xc0502100, SEND = 0xc0182101, WAKE_ON_ONE_CPU = 0x40082104 };
enum { FIRST_WAY_IN = 16, JUMP = 0xe9, FIRST_SAMPLED = 16, ONE_SAMPLED_IN = 128 };

static long listener, shim_size;
static const char *shim;
static struct seccomp_notif *call;
static struct caller { long site; uint8_t before[sizeof((struct place){0}.before)]; } *caller;

EXPORT void set_up(int descriptor, const char *code, int size, struct seccomp_notif *held, struct caller *found) {
    listener = descriptor, shim = code, shim_size = size, call = held, caller = found;
    SYS(ioctl, listener, WAKE_ON_ONE_CPU, 1); /* from Linux 6.6 */
}

/* A caller wakes us on the core that it leaves. If we woke each on ours, a pipeline's programs would run there in turn. */
static void respond(long result) {
    SYS(ioctl, listener, WAKE_ON_ONE_CPU, 0);
    SYS(ioctl, listener, SEND, (&(struct seccomp_notif_resp){call->id, result}));
    SYS(ioctl, listener, WAKE_ON_ONE_CPU, 1);
}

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
    /* A lead may have mapped it just before the snapshot. */
    return !SYS(ptrace, PTRACE_GETREGS, thread, 0, at) && (at[RAX] == CODE || at[RAX] == -EEXIST);
}

static int has_shim(long thread) {
    uint8_t byte = 0;
    return transfer(__NR_process_vm_readv, thread, &byte, CODE + FIRST_WAY_IN, 1) && byte == JUMP;
}

/* The ways in come last, since they say that it is there. */
static int give_shim(long thread) {
    const long head = 64, rest = shim_size - head;
    long here[] = {(long)shim + head, rest, (long)shim, head}, there[] = {CODE + head, rest, CODE, head};
    return SYS(process_vm_writev, thread, here, 2, there, 2) == shim_size;
}

static void note_caller(void) {
    const long site = caller->site = call->data.instruction_pointer - 2;
    transfer(__NR_process_vm_readv, call->pid, caller->before, site - sizeof caller->before, sizeof caller->before);
}

/* Returns a negative error if the thread cannot be traced, and 1 if it was killed while it was. */
EXPORT int divert(int way_in) {
    long thread = call->pid, at[REGISTERS], error = SYS(ptrace, PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD);
    if (error) return error;
    SYS(ptrace, PTRACE_INTERRUPT, thread);
    respond(ALWAYS_RESTART);
    /* Before Linux 5.19 a signal can take it away meanwhile. It will be back. */
    if (next_stop(thread) >= 0 && !SYS(ptrace, PTRACE_GETREGS, thread, 0, at) && at[ORIG_RAX] == call->data.nr &&
        (at[RAX] == RESTART || at[RAX] == ALWAYS_RESTART)) {
        if (has_shim(thread) || (make_room(thread, at) && give_shim(thread)))
            at[RAX] = call->data.nr, at[RCX] = at[RIP], at[RIP] = CODE + way_in;
        else
            at[RAX] = -ENOMEM;
        at[ORIG_RAX] = -1;
        SYS(ptrace, PTRACE_SETREGS, thread, 0, at);
    }
    return SYS(ptrace, PTRACE_DETACH, thread) != 0;
}

/* A lead maps room for the shim, fills it and enters it. It changes no flag.
 *
 * The short one asks us for the shim, by a call that is trapped. A loader's reads it, which spares that trip. It makes only
 * such calls as a loader makes next, since the job may have a filter of its own. */
extern const char short_lead[], loaders_lead[], end_of_leads[];
__asm__(".section .rodata\n .hidden short_lead, loaders_lead, end_of_leads\n"
        ".macro keep\n lea -128(%rsp), %rsp\n push %rax\n push %rdi\n push %rsi\n push %rdx\n push %r10\n push %r8\n push %r9\n .endm\n"
        ".macro map\n push $9\n pop %rax\n movabs $" TEXT(CODE) ", %rdi\n mov $0x10000, %esi\n push $7\n pop %rdx\n"
        "mov $0x100022, %r10d\n push $0\n pop %r9\n syscall\n .endm\n"
        ".macro ask\n push $13\n pop %rax\n syscall\n .endm\n"
        "short_lead: keep\n map\n ask\n lea 32(%rdi), %rdi\n call *%rdi\n"
        ".if . - short_lead - " TEXT(LEAD) "\n .error \"LEAD is not its size\"\n .endif\n"
        "loaders_lead: keep\n lea 3f(%rip), %rsi\n movabs $" TEXT(COOKIE) ", %r9\n syscall\n mov %rax, %r8\n map\n"
        "mov %rdi, %rsi\n mov %r8, %rdi\n mov $0xf000, %edx\n push $0\n pop %rax\n syscall\n push $3\n pop %rax\n syscall\n"
        "mov %rsi, %rdi\n movzbl 16(%rdi), %ecx\n jrcxz 2f\n" /* it may have had no descriptor to spare */
        "1: lea loaders_lead + " TEXT(LEAD) "(%rip), %rcx\n push %rcx\n lea 32(%rdi), %rdi\n jmp *%rdi\n"
        "2: ask\n jmp 1b\n"
        "3: .asciz \"" SHIM_PATH "\"\n end_of_leads:\n .text\n");

static long open_in_proc(long thread) {
    char path[32], *at = path + sizeof path;
    for (*--at = 0; thread; thread /= 10) *--at = '0' + thread % 10;
    return SYS(open, memcpy(at - 6, "/proc/", 6), O_PATH | O_CLOEXEC);
}

static long in_file(long number, long folder, const char *name, const void *buffer, long size, long offset) {
    long file = SYS(openat, folder, name, O_CLOEXEC | (number == __NR_pwrite64 ? O_WRONLY : O_RDONLY));
    long done = sys6(number, file, (long)buffer, size, offset, 0, 0);
    return SYS(close, file), done;
}

/* The thread must have no handlers. Nothing else may run the code meanwhile, and the shim takes the lead out again by
 * dropping its page. So the thread must also be alone, and the page be as its file has it, and read-only. */
static int write_lead(void) {
    const long thread = call->pid, next = call->data.instruction_pointer, room = PAGE - next % PAGE;
    const int is_loader = call->data.nr == __NR_openat && call->data.args[2] == O_CLOEXEC && end_of_leads - loaders_lead <= room;
    const char *lead = is_loader ? loaders_lead : short_lead;
    const long size = is_loader ? end_of_leads - loaders_lead : LEAD;
    uint64_t page;
    struct stat threads;
    char code[size];
    if (size > room || !transfer(__NR_process_vm_readv, thread, code, next, size)) return 0;
    if (!is_same(code, lead, size) && !is_same(code, short_lead, LEAD)) { /* which it is if the call was restarted */
        const long folder = open_in_proc(thread);
        int is_written = folder >= 0 && !SYS(newfstatat, folder, "task", &threads) && threads.st_nlink == 3 &&
                         !transfer(__NR_process_vm_writev, thread, code, next, 1) &&
                         in_file(__NR_pread64, folder, "pagemap", &page, 8, next / PAGE * 8) == 8 && page >> 61 == 5 &&
                         in_file(__NR_pwrite64, folder, "mem", lead, size, next) == size;
        SYS(close, folder);
        if (!is_written) return 0;
    }
    return 1;
}

/* Answers a call that has been led in. */
EXPORT void let_go(void) { respond(call->data.nr); }

EXPORT int lead_in(void) { return write_lead() && (let_go(), 1); }

static int is_trapped(void) {
    switch (call->data.nr) { /* process 1 only watches these */
    case __NR_exit: case __NR_exit_group: case __NR_fallocate: case __NR_flock: case __NR_fcntl: return 0;
    }
    return call->data.arch == AUDIT_ARCH_X86_64 && !(call->data.nr == __NR_rt_sigaction && call->data.args[0] == RESTORED);
}

/* Python counts the places at which programs start, to list them. */
static int is_sampled(void) {
    static uint8_t counts[1024];
    uint64_t hash = caller->site % PAGE;
    for (long i = 0; i < COUNT(caller->before); i++) hash = mix(hash + caller->before[i]);
    uint8_t *count = &counts[hash % COUNT(counts)];
    if (++*count == FIRST_SAMPLED + ONE_SAMPLED_IN) *count = FIRST_SAMPLED;
    return *count <= FIRST_SAMPLED;
}

/* Waits for something that Python must hear of. A program that lacks the shim has set no handler, or it would have it. */
EXPORT int receive(int tells_all) {
    static uint64_t last;
    for (;;) {
        long error = SYS(ioctl, listener, RECEIVE, memset(call, 0, sizeof *call));
        if (error == -EINTR) continue;
        if (error) return AFTER_A_CALL_OFF;
        int news = last && call->id != last + 1 ? AFTER_A_CALL_OFF : 0;
        last = call->id;
        if (!is_trapped()) return news | HELD;
        if (call->data.nr == __NR_rt_sigaction && call->data.args[0] == CODE) {
            if (!has_shim(call->pid)) give_shim(call->pid);
            respond(0);
        } else if (note_caller(), has_shim(call->pid) || !write_lead()) {
            return news | HELD;
        } else if (is_sampled()) {
            return news | SERVED; /* Python lets it go, since a brief program would end before it was looked at */
        } else {
            let_go();
        }
        if (news || tells_all) return news;
    }
}
