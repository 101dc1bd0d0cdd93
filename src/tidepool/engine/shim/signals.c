/* Keeps signals from failing a call that waits for process 1.
 *
 * The kernel fails such a call with EINTR if the handler lacks SA_RESTART, and forgets which call it was. So every
 * handler gets SA_RESTART, and those that lacked it start with a step that fails the calls that do wait. */
#include <asm/sigcontext.h>
#include <linux/futex.h>
#include <linux/poll.h>

#define SIGURG 23
#define SIGPROF 27
#define UNWINDING 0x184000000 /* that, and the two by which glibc and musl cancel a thread */
#define SA_RESETHAND 0x80000000
#define SA_ONSTACK 0x08000000
#define SA_RESTART 0x10000000
#define MSG_DONTWAIT 0x40
#define THUNK 8
struct action { unsigned long handler, flags, restorer, mask; };

/* Thunk N stands for the program's handler N. It leaves no frame, so the handler finds the stack as the kernel made it. */
__asm__(".text\n .globl thunks\n .hidden thunks\n .balign 8\n thunks:\n"
        ".set index, 0\n .rept 192\n mov $index, %al\n jmp 1f\n .balign 8\n .set index, index + 1\n .endr\n"
        "1: push %rdi\n push %rsi\n push %rdx\n movzbl %al, %edi\n lea 40(%rdx), %rsi\n call before_handler\n"
        "pop %rdx\n pop %rsi\n pop %rdi\n mov %rax, %r11\n xor %eax, %eax\n jmp *%r11\n");

static int blocks(long file) { return !(SYS(fcntl, file, F_GETFL) & O_NONBLOCK); }

static int waits_for(long file, short event) {
    struct pollfd poll = {file, event, 0};
    while (SYS(poll, &poll, 1, 0) == -EINTR) {}
    return !poll.revents && blocks(file);
}

static int waits_to_send(long file, long flags) {
    int type = 1, size = sizeof type;
    SYS(getsockopt, file, 1, 3, &type, &size); /* `poll` cannot tell whether a datagram's receiver has room */
    return !(flags & MSG_DONTWAIT) && (type == 1 ? waits_for(file, POLLOUT) : blocks(file));
}

static int waits_to_open(long folder, long path, long flags) {
    struct stat status;
    return !(flags & (O_NONBLOCK | O_RDWR | O_PATH)) && !SYS(newfstatat, folder, path, &status) && status.st_mode >> 12 == 1;
}

/* Of the calls that SA_RESTART affects. A thread that was only about to make one can look the same as a thread that was
 * woken from it, so the kind of call is not enough. */
static int waits(const struct sigcontext *at) {
    struct flock lock;
    switch (at->rax) {
    case __NR_read: case __NR_readv: case __NR_preadv2: case __NR_accept: case __NR_accept4:
        return waits_for(at->rdi, POLLIN);
    case __NR_write: case __NR_writev: case __NR_pwritev2: case __NR_sendfile: return waits_for(at->rdi, POLLOUT);
    case __NR_recvfrom: case __NR_recvmmsg: return !(at->r10 & MSG_DONTWAIT) && waits_for(at->rdi, POLLIN);
    case __NR_recvmsg: return !(at->rdx & MSG_DONTWAIT) && waits_for(at->rdi, POLLIN);
    case __NR_sendto: case __NR_sendmmsg: return waits_to_send(at->rdi, at->r10);
    case __NR_sendmsg: return waits_to_send(at->rdi, at->rdx);
    case __NR_splice: return waits_for(at->rdi, POLLIN) || waits_for(at->rdx, POLLOUT);
    case __NR_tee: return waits_for(at->rdi, POLLIN) || waits_for(at->rsi, POLLOUT);
    case __NR_vmsplice: return waits_for(at->rdi, POLLIN | POLLOUT);
    case __NR_connect: return blocks(at->rdi);
    case __NR_open: return waits_to_open(AT_FDCWD, at->rdi, at->rsi);
    case __NR_creat: return waits_to_open(AT_FDCWD, at->rdi, 0);
    case __NR_openat: return waits_to_open(at->rdi, at->rsi, at->rdx);
    case __NR_openat2: return waits_to_open(at->rdi, at->rsi, 0);
    case __NR_wait4: return !(at->rdx & 1); /* WNOHANG */
    case __NR_waitid: return !(at->r10 & 1);
    case __NR_flock: return !(at->rsi & (LOCK_NB | LOCK_UN)) && SYS(flock, at->rdi, at->rsi | LOCK_NB) == -EAGAIN;
    case __NR_fcntl:
        if ((int)at->rsi != F_SETLKW && (int)at->rsi != F_OFD_SETLKW) return 0;
        lock = *(struct flock *)at->rdx;
        return !SYS(fcntl, at->rdi, (int)at->rsi == F_SETLKW ? F_GETLK : F_OFD_GETLK, &lock) && lock.l_type != F_UNLCK;
    case __NR_futex: return ((int)at->rsi & FUTEX_CMD_MASK) == FUTEX_WAIT || ((int)at->rsi & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET;
    case __NR_mq_timedsend: case __NR_mq_timedreceive: case 449: case 455: return 1; /* futex_waitv, futex_wait */
    }
    return 0;
}

/* Its handlers go by the thread's address, and unwind its stack. */
static int unwinds(long signal) { return signal > 0 && signal <= SIGNALS && UNWINDING >> (signal - 1) & 1; }

static void put_back(struct sigcontext *at, const struct frame *frame) {
    const struct call *call = &frame->call;
    at->rip = at->rcx = (long)call->next, at->rsp = (long)(frame + 1), at->eflags = frame->flags, at->rax = call->number;
    at->rdi = call->a, at->rsi = call->b, at->rdx = call->c, at->r10 = call->d, at->r8 = call->e, at->r9 = call->f;
    at->rbx = frame->rbx, at->rbp = frame->rbp;
    at->r12 = frame->r12, at->r13 = frame->r13, at->r14 = frame->r14, at->r15 = frame->r15;
}

/* Puts a thread that is about to make a call for the program back at the program's own instruction, and one that is on
 * its way out where that leads. */
static void step_out(struct sigcontext *at) {
    const char *place = (char *)at->rip;
    if (STATE->has_small_stacks) return;
    if (place >= about_to_wait && place <= waiting_call) {
        const int was_woken = at->rcx == (long)waiting_call + 2;
        put_back(at, (void *)at->rbx);
        at->rip -= 2, at->rcx *= was_woken;
    } else if (place >= leaving && place < last_pop) {
        put_back(at, (void *)at->rbx);
    } else if (place >= last_pop && place < last_jump) { /* what it has popped is still in the red zone */
        put_back(at, (void *)(at->rsp - (place == last_pop ? offsetof(struct frame, flags) : offsetof(struct frame, red_zone))));
    } else if (place == last_jump) {
        at->rip = at->rcx;
    }
}

uint8_t *site_of_stub(uint8_t *at);
int is_in_shim(uint8_t *at);

static void do_nothing(void) {}

/* No unwinder knows the shim, so the signal comes again once the thread can step out. */
static int put_off(long signal, struct sigcontext *at) {
    uint64_t *mask = (uint64_t *)(at + 1), *details = mask + 1; /* as the kernel lays them out */
    const long thread = SYS(gettid, 0);
    int *slot = &STATE->put_off[thread % COUNT(STATE->put_off)];
    __sync_val_compare_and_swap(slot, thread, 0);
    if (STATE->has_small_stacks || !is_in_shim((uint8_t *)at->rip) || __sync_val_compare_and_swap(slot, 0, thread)) return 0;
    if (SYS(rt_tgsigqueueinfo, SYS(getpid, 0), thread, signal, details) && SYS(tkill, thread, signal)) return *slot = 0;
    *mask |= 1UL << (signal - 1);
    return STATE->has_put_off = 1;
}

long before_handler(long index, struct sigcontext *at) {
    const long signal = index - HANDLERS + 1;
    const unsigned long place = at->rip;
    step_out(at);
    if (at->rip != place && STATE->has_put_off && STATE->put_off[SYS(gettid, 0) % COUNT(STATE->put_off)] == SYS(gettid, 0))
        *(uint64_t *)(at + 1) &= ~UNWINDING; /* as its way out would have */
    if (unwinds(signal)) {
        at->rip = (long)site_of_stub((uint8_t *)at->rip);
        return put_off(signal, at) ? (long)do_nothing : STATE->handlers[index];
    }
    /* `syscall` leaves the address after it in rcx, and to restart it the kernel steps back. */
    if (at->rcx == at->rip + 2 && waits(at)) at->rip += 2, at->rax = -EINTR;
    return STATE->handlers[index];
}

/* Slots are not reused, since a child of vfork shares them but has handlers of its own. Once they run out, each signal
 * has one more. */
static int wrap(int signal, struct action *action) {
    if (signal == SIGURG && action->handler > 1 && action->flags & SA_ONSTACK) STATE->has_small_stacks = 1;
    if (action->handler <= 1 || (action->flags & SA_RESTART && (!unwinds(signal) || action->flags & SA_RESETHAND)) || signal < 1 || signal > SIGNALS) return 0;
    if (action->handler - (long)thunks < (HANDLERS + SIGNALS) * THUNK) return 0;
    long i = action->flags & SA_RESTART ? HANDLERS : 0;
    for (unsigned long found; i < HANDLERS; i++)
        if (!(found = __sync_val_compare_and_swap(&STATE->handlers[i], 0, action->handler)) || found == action->handler) break;
    if (i == HANDLERS) STATE->handlers[i += signal - 1] = action->handler;
    action->handler = (long)thunks + i * THUNK, action->flags |= SA_RESTART;
    return 1;
}

long sigaction_call(const struct call *call) {
    struct action wanted, *old = (void *)call->c;
    long its_own = STATE->handlers[HANDLERS + ((call->a - 1) & (SIGNALS - 1))];
    if (call->b) {
        const int is_beside_frame = (uint64_t)(call->b - ((long)call & -PAGE)) <= PAGE - sizeof wanted; /* so it can be read */
        if (!is_beside_frame && SYS(rt_sigaction, 0, call->b, 0, 8) == -EFAULT) return -EFAULT;
        wanted = *(struct action *)call->b;
        if (call->d == 8) wrap(call->a, &wanted);
    }
    long error = SYS(rt_sigaction, call->a, call->b ? &wanted : NULL, old, call->d);
    unsigned long i = error || !old ? -1 : (old->handler - (long)thunks) / THUNK;
    if (i < HANDLERS + SIGNALS) old->handler = i < HANDLERS ? STATE->handlers[i] : its_own;
    if (i < HANDLERS + SIGNALS && !unwinds(i - HANDLERS + 1)) old->flags &= ~SA_RESTART;
    return error;
}

void wrap_handlers(void) {
    struct action action;
    for (long signal = 1; signal <= SIGNALS; signal++)
        if (!SYS(rt_sigaction, signal, 0, &action, 8) && wrap(signal, &action)) SYS(rt_sigaction, signal, &action, 0, 8);
}
