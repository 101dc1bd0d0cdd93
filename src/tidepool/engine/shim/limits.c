/* The shim and its table take addresses, so the kernel's limit on those is that much above the one that the job sees.
 * A restore moves it likewise: see `allowance` in identity/part.py. */

static int limits_addresses(const struct call *call) {
    return (int)((int)call->number == __NR_prlimit64 ? call->b : call->a) == RLIMIT_AS;
}

static uint64_t shifted(uint64_t limit, int64_t by) { return (limit | (limit + by)) >> 62 ? limit : limit + by; }

long limit_call(const struct call *call) {
    const int is_both = call->number == __NR_prlimit64, sets = call->number == __NR_setrlimit;
    const int64_t allowance = TABLE->allowance;
    uint64_t *new = (void *)(is_both ? call->c : sets * call->b), *old = (void *)(is_both ? call->d : !sets * call->b), wanted[2];
    if (new && !can_read(new, sizeof wanted)) return -EFAULT;
    if (new) wanted[0] = shifted(new[0], allowance), wanted[1] = shifted(new[1], allowance);
    long error = SYS(prlimit64, is_both * call->a, RLIMIT_AS, new ? wanted : NULL, old);
    if (!error && old) old[0] = shifted(old[0], -allowance), old[1] = shifted(old[1], -allowance);
    return error;
}
