/* Makes a place that was trapped once jump straight to the shim. This only saves time: a place that is left as it is
 * gets the same answers, through process 1.
 *
 * One `mov` before the `syscall` is replaced, and nothing else, so every jump's target and every stopped thread's
 * address is still the start of an instruction. */
#include <linux/futex.h>

#define STUB 64
#define HEADER 64 /* of a vDSO */
#define MOST_MOVED 24
#define REACH 0x70000000L

static int moves_register(const uint8_t *at) { return (at[0] & 0xfa) == 0x48 && at[1] == 0x89 && at[2] >= 0xc0; }

static int only_moves(const uint8_t *at, const uint8_t *end) {
    while (at < end && (moves_register(at) || (*at & 0xf8) == 0xb8)) at += moves_register(at) ? 3 : 5;
    return at == end;
}

/* A `mov` with room for a jump: of the call's number, or of the last argument in the C library's `syscall`. */
static uint8_t *long_move(uint8_t *site, long number) {
    if (is_same(site - 5, "\x4c\x8b\x4c\x24\x08", 5)) return site - 5;
    for (uint8_t *at = site - 5; at > site - MOST_MOVED; at--)
        if (*at == 0xb8 && at[-1] != 0x41 && is_same(at + 1, &number, 4) && only_moves(at, site)) return at;
    return NULL;
}

/* Five bytes that nothing uses, within a short jump: Go's padding after a function, or the operand of a long `nop`. */
static uint8_t *padding(uint8_t *site) {
    for (uint8_t *at = site - 120; at < site + 120; at++) {
        if (((long)at ^ (long)site) >= PAGE || ((long)(at + 7) ^ (long)site) >= PAGE) continue;
        if (is_same(at, "\xc3\xcc\xcc\xcc\xcc\xcc\xcc\xcc", 8) || is_same(at, "\x0f\x1f\x84\0\0\0\0\0", 8)) return at + 3;
    }
    return NULL;
}

static int is_near(const uint8_t *a, const uint8_t *b) { return a - b < REACH && b - a < REACH; }

static uint8_t *page_near(uint8_t *site) {
    const long access = PROT_READ | PROT_WRITE | PROT_EXEC;
    /* Where the kernel would put it is near libraries. Otherwise below the program, out of the heap's way. */
    long below = (long)site < 2 << 20 ? 2 << 20 : (long)site; /* a restore may put the vDSO at the very bottom */
    for (long distance = 0; distance < REACH && distance < below; distance = distance ? 2 * distance : 1 << 20) {
        long page = SYS(mmap, distance ? (below - distance) & -PAGE : 0, PAGE, access, MAP_PRIVATE | MAP_ANONYMOUS, -1);
        if (page < 0) break;
        if (is_near((uint8_t *)page, site)) return (uint8_t *)page;
        SYS(munmap, page, PAGE);
    }
    return NULL;
}

static uint8_t *new_stub(uint8_t *site) {
    for (uint8_t **next = STATE->stubs; next < STATE->stubs + COUNT(STATE->stubs); next++) {
        if (!((long)*next % PAGE) && !(*next = page_near(site))) break;
        if (is_near(*next, site)) return (*next += STUB) - STUB;
    }
    return NULL;
}

static uint8_t *emit(uint8_t *to, const char *operation, long operand, long size) {
    memcpy(to, operation, strlen(operation));
    return (uint8_t *)memcpy(to + strlen(operation), &operand, size) + size;
}

/* Another thread that gets there meanwhile spins on the first two bytes. */
static void put_jump(uint8_t *at, uint8_t *target) {
    uint64_t jump = 0xe9 | (uint64_t)(target - (at + 5)) << 8;
    __atomic_exchange_n((uint16_t *)at, 0xfeeb, __ATOMIC_SEQ_CST);
    memcpy(at + 2, (char *)&jump + 2, 3);
    __atomic_exchange_n((uint16_t *)at, (uint16_t)jump, __ATOMIC_SEQ_CST);
}

static int is_writable(uint8_t *at) {
    long word = (long)at & ~3;
    return SYS(futex, word, FUTEX_WAKE_OP_PRIVATE, 0, 0, word, FUTEX_OP(FUTEX_OP_ADD, 0, 0, 0)) != -EFAULT;
}

struct pages { uint8_t *start, *end; };

static void divert(uint8_t *move, uint8_t *by, uint8_t *site, uint8_t *next, struct pages pages) {
    uint8_t *last = by > move ? by : move, *stub, *end;
    if (!pages.start) pages = (struct pages){(uint8_t *)((long)move & -PAGE), last + 5};
    if (is_writable(move)) return; /* code that a program writes, it may also move */
    if (SYS(mprotect, pages.start, pages.end - pages.start, PROT_READ | PROT_WRITE | PROT_EXEC)) return;
    if ((stub = new_stub(site))) {
        end = (uint8_t *)memcpy(stub, move, site - move) + (site - move);
        end = emit(end, "\x48\xb9", (long)next, 8);      /* mov to rcx */
        end = emit(end, "\x49\xbb", (long)from_site, 8); /* mov to r11 */
        emit(end, "\x41\xff\xe3", 0, 0);                 /* jmp to r11 */
        put_jump(by ? by : move, stub);
        if (by) __atomic_exchange_n((uint16_t *)move, 0xeb | (by - (move + 2)) << 8, __ATOMIC_SEQ_CST);
    }
    SYS(mprotect, pages.start, pages.end - pages.start, PROT_READ | PROT_EXEC);
}

static int is_kernels(uint8_t *page) { return SYS(madvise, page, PAGE, MADV_DODUMP) == -EINVAL; }

static struct pages vdso_around(uint8_t *site) {
    struct pages vdso = {(uint8_t *)((long)site & -PAGE), (uint8_t *)((long)site & -PAGE)};
    if (!is_kernels(vdso.start)) return (struct pages){NULL, NULL};
    /* After a move between kernels it starts with the engine's mark. */
    while (!is_same(vdso.start, "\177ELF", 4) && !is_same(vdso.start, "CRIU", 4)) vdso.start -= PAGE;
    while (is_kernels(vdso.end)) vdso.end += PAGE;
    return vdso;
}

/* A call from the vDSO returns into a copy of it, since by then the job may be under a kernel with another. */
static uint8_t *in_copy(struct pages vdso, uint8_t *at) {
    uint8_t *copy = STATE->vdso_copy;
    long size = vdso.end - vdso.start;
    if (!copy || *(long *)copy != size || !is_same(copy + HEADER, vdso.start + HEADER, size - HEADER)) {
        if (!(copy = allocate(size))) return at;
        *(long *)memcpy(copy, vdso.start, size) = size; /* or the engine would take it for a vDSO */
        SYS(mprotect, copy, size, PROT_READ | PROT_EXEC);
    }
    return (STATE->vdso_copy = copy) + (at - vdso.start);
}

/* It only tries to read there. */
static int is_readable(uint8_t *site) { return SYS(rt_sigaction, 0, site - MOST_MOVED, 0, 8) != -EFAULT; }

static void rewrite_site(struct call *call) {
    uint8_t *site = call->next - 2, *move, *by = NULL;
    struct pages vdso = {NULL, NULL};
    uint64_t all = -1, mask;
    if (call->number == __NR_clock_gettime && (vdso = vdso_around(site)).start) call->next = in_copy(vdso, call->next);
    if (!is_readable(site)) return;
    if (!(move = long_move(site, call->number)) && !(moves_register(move = site - 3) && (by = padding(site)))) return;
    SYS(rt_sigprocmask, 2, &all, &mask, 8);
    if (!__atomic_exchange_n(&STATE->is_rewriting, 1, __ATOMIC_ACQUIRE)) {
        if (by ? moves_register(move) && by == padding(site) : move == long_move(site, call->number))
            divert(move, by, site, call->next, vdso);
        __atomic_store_n(&STATE->is_rewriting, 0, __ATOMIC_RELEASE);
    }
    SYS(rt_sigprocmask, 2, &mask, 0, 8);
}

static int is_at(const struct place *place, uint8_t *site) {
    return !((place->offset ^ (long)site) % PAGE) && is_readable(site) && is_same(site, "\x0f\x05", 2) &&
           is_same(site - MOST_MOVED, place->before, MOST_MOVED);
}

/* With it go the places in the same library at which process 1 has often trapped the job's other programs. */
void rewrite_sites(struct call *call) {
    struct place *places = (void *)((char *)TABLE + TABLE->size), *end = places + PAGE / sizeof *places, own = {0};
    uint8_t *site = call->next - 2;
    for (struct place *each = places; each < end && each->file && !own.file; each++)
        if (is_at(each, site)) own = *each;
    rewrite_site(call);
    if (!own.file || is_at(&own, site)) return; /* or one that cannot be rewritten would pay for this at each call */
    for (struct place *each = places; each < end && each->file; each++) {
        struct place other = *each;
        uint8_t *its = site - own.offset + other.offset;
        BARRIER();
        if (other.file == own.file && is_at(&other, its)) rewrite_site(&(struct call){other.number, .next = its + 2});
    }
}
