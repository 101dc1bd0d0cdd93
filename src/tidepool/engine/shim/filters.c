/* A program's own seccomp filter is written for its own calls, so it gets a start that passes the shim's. */
#include <linux/filter.h>
#include <linux/prctl.h>
#include <linux/seccomp.h>

long add_filter(const struct call *call) {
    const long caller = offsetof(struct seccomp_data, instruction_pointer);
    const struct sock_filter start[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, caller + 4),
        BPF_JUMP(BPF_JMP | BPF_JEQ, CODE >> 32, 0, 4),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, caller),
        BPF_JUMP(BPF_JMP | BPF_JGE, (uint32_t)(long)STATE, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, (uint32_t)(long)waiting_call + 2, 1, 0), /* which is the program's own */
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_LD | BPF_IMM, 0),
    };
    const struct sock_fprog *own = (void *)call->c;
    if ((call->number == __NR_prctl && call->b != SECCOMP_MODE_FILTER) || !can_read(own, sizeof *own) || !own->len ||
        own->len > BPF_MAXINSNS - COUNT(start) || !can_read(own->filter, own->len * sizeof *start))
        return as_asked(call);
    const long size = sizeof start + own->len * sizeof *start;
    struct sock_fprog whole = {own->len + COUNT(start), allocate(size)};
    if (!whole.filter) return -ENOMEM;
    memcpy(whole.filter, start, sizeof start);
    memcpy(whole.filter + COUNT(start), own->filter, size - sizeof start);
    long result = sys6(call->number, call->a, call->b, (long)&whole, call->d, call->e, call->f);
    STATE->has_own_filter |= result >= 0;
    SYS(munmap, whole.filter, size);
    return result;
}
