/* Makes a place that was trapped once jump straight to the shim. This only saves time: a place that is left as it is
 * gets the same answers, through process 1.
 *
 * One `mov` before the `syscall` is replaced, and nothing else, so every jump's target and every stopped thread's
 * address is still the start of an instruction. */
#include <linux/futex.h>

#define HEADER 64 /* of a vDSO */
#define MOST_MOVED 24
#define REACH 0x70000000L

static int moves_register(const uint8_t *at) { return (at[0] & 0xfa) == 0x48 && at[1] == 0x89 && at[2] >= 0xc0; }

/* The size of an instruction that compilers put between a call's number and the call, and that runs the same in a stub. */
static long size_of_move(const uint8_t *at) {
    if (moves_register(at)) return 3;
    if ((*at & 0xf8) == 0xb8) return 5;
    if (*at == 0x31 && at[1] > 0xc0 && at[1] & 7) return 2;             /* xor, into any register but eax */
    if (*at == 0x41 && (at[1] & 0xf8) == 0xb8) return 6;                /* a number into r8d to r15d */
    if (is_same(at, "\x48\x89\x1b", 3)) return 3;                       /* the loader fills in a thread's block at rbx */
    if (is_same(at, "\x48\x89\x5b", 3)) return 4;
    return is_same(at, "\x0f\x29\x44\x24", 4) ? 5 : 0;                  /* xmm0 onto the stack */
}

static int only_moves(const uint8_t *at, const uint8_t *end) {
    for (long size; at < end && (size = size_of_move(at));) at += size;
    return at == end;
}

/* A `mov` with room for a jump: of the call's number, or of the last argument in the C library's `syscall`. */
static uint8_t *long_move(uint8_t *site, long number) {
    if (is_same(site - 5, BEFORE_CANCELLING "\x0f\x05\xc3", 8)) return site - 5;
    if (is_same(site - 5, "\x4c\x8b\x4c\x24\x08", 5) || is_same(site - 5, "\x48\x8b\x44\x24", 4)) return site - 5;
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

/* The end of a jump that was put there earlier can look like such a `mov`. */
static int has_short_move(uint8_t *site) { return site[-5] != 0xe9 && moves_register(site - 3); }

static int is_near(const uint8_t *a, const uint8_t *b) { return a - b < REACH && b - a < REACH; }

static uint8_t *page_near(uint8_t *site) {
    const long access = PROT_READ | PROT_WRITE | PROT_EXEC;
    /* Where the kernel would put it is near libraries. Otherwise below the program, out of the heap's way. */
    long below = (long)site < 2 << 20 ? 2 << 20 : (long)site; /* a restore may put the vDSO at the very bottom */
    for (long distance = below < REACH ? 1 << 20 : 0; distance < REACH && distance < below; distance = distance ? 2 * distance : 1 << 20) {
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

struct site { uint8_t *at, *next; long number; };

/* Most calls that can be cancelled go straight back. `open`, `pread` and `openat` skip the jump that ends this. */
static const char sorting[] = BEFORE_CANCELLING "\x83\xf8\x02\x74\x11\x83\xf8\x11\x74\x0c\x3d\x01\x01\0\0\x74\x05\xe9";
#define SORTING (COUNT(sorting) - 1)

/* For an address in such a stub, the jump that led there. Any other stays. */
uint8_t *site_of_stub(uint8_t *at) {
    uint8_t *stub = (uint8_t *)((long)at & -STUB);
    if (!can_read(stub, STUB) || !is_same(stub, sorting, SORTING)) return at;
    return stub + SORTING + 4 + *(int32_t *)(stub + SORTING) - 5;
}

/* Or in a stub that can only lead there. */
int is_in_shim(uint8_t *at) {
    uint8_t *stub = (uint8_t *)((long)at & -STUB), end[13];
    if (at >= (uint8_t *)CODE && at < (uint8_t *)STATE) return 1;
    if (!can_read(stub, STUB)) return 0;
    emit(emit(end, "\x49\xbb", (long)from_site, 8), "\x41\xff\xe3", 0, 0);
    for (long i = 0; i + COUNT(end) <= STUB; i++)
        if (is_same(stub + i, end, sizeof end)) return 1;
    return 0;
}

static void divert(struct site site) {
    uint8_t *move = long_move(site.at, site.number), *by = NULL, *stub, *end;
    if ((!move && !(move = site.at - 3, has_short_move(site.at) && (by = padding(site.at)))) || !(stub = new_stub(site.at))) return;
    end = (uint8_t *)memcpy(stub, move, site.at - move) + (site.at - move);
    if (!by && is_same(move, sorting, 5))
        end = emit((uint8_t *)memcpy(stub, sorting, SORTING) + SORTING, "", site.at - (stub + SORTING + 4), 4);
    end = emit(end, "\x48\xb9", (long)site.next, 8); /* mov to rcx */
    end = emit(end, "\x49\xbb", (long)from_site, 8); /* mov to r11 */
    emit(end, "\x41\xff\xe3", 0, 0);                 /* jmp to r11 */
    put_jump(by ? by : move, stub);
    if (by) __atomic_exchange_n((uint16_t *)move, 0xeb | (by - (move + 2)) << 8, __ATOMIC_SEQ_CST);
}

/* False if those pages may not be changed now. Code that a program writes, it may also move. */
static int open_pages(struct pages pages, uint64_t *mask) {
    uint64_t all = -1;
    SYS(rt_sigprocmask, 2, &all, mask, 8);
    if (!__atomic_exchange_n(&STATE->is_rewriting, 1, __ATOMIC_ACQUIRE)) {
        if (!is_writable(pages.start) && !is_writable(pages.end - 1) &&
            !SYS(mprotect, pages.start, pages.end - pages.start, PROT_READ | PROT_WRITE | PROT_EXEC))
            return 1;
        __atomic_store_n(&STATE->is_rewriting, 0, __ATOMIC_RELEASE);
    }
    return SYS(rt_sigprocmask, 2, mask, 0, 8), 0;
}

static void close_pages(struct pages pages, uint64_t *mask) {
    SYS(mprotect, pages.start, pages.end - pages.start, PROT_READ | PROT_EXEC);
    __atomic_store_n(&STATE->is_rewriting, 0, __ATOMIC_RELEASE);
    SYS(rt_sigprocmask, 2, mask, 0, 8);
}

static uint8_t *page_of(uint8_t *at) { return (uint8_t *)((long)at & -PAGE); }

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
    uint8_t *site = call->next - 2, *move;
    struct pages pages = {NULL, NULL};
    uint64_t mask;
    if (call->number == __NR_clock_gettime && (pages = vdso_around(site)).start) call->next = in_copy(pages, call->next);
    if (!is_readable(site)) return;
    if (!(move = long_move(site, call->number)) && !(move = site - 3, has_short_move(site) && padding(site))) return;
    if (!pages.start) pages = (struct pages){page_of(move), site + 1};
    if (open_pages(pages, &mask)) divert((struct site){site, call->next, call->number}), close_pages(pages, &mask);
}

static int matches(const struct place *place, uint8_t *site) {
    return is_same(site, "\x0f\x05", 2) && is_same(site - MOST_MOVED, place->before, MOST_MOVED);
}

static int is_at(const struct place *place, uint8_t *site) {
    return !((place->offset ^ (long)site) % PAGE) && is_readable(site) && matches(place, site);
}

/* Those at which process 1 has often trapped the job's programs. */
#define EACH_PLACE \
    for (struct place *each_ = (void *)((char *)TABLE + TABLE->size), *end_ = each_ + PAGE / sizeof *each_, place; \
         each_ < end_ && (place = *each_).file; each_++)

/* In code that nothing has run yet, or touched, so that it can all be opened at once. `base` is where offset 0 would be. */
static void rewrite_new_code(uint8_t *base, long file, struct pages within) {
    struct pages pages = {within.end, within.start};
    uint64_t mask;
    EACH_PLACE {
        uint8_t *site = base + place.offset;
        if (place.file != file || site - MOST_MOVED < within.start || site + 8 > within.end || !is_at(&place, site)) continue;
        if (site - MOST_MOVED < pages.start) pages.start = page_of(site - MOST_MOVED);
        if (site >= pages.end) pages.end = site + 1;
    }
    if (pages.start >= pages.end || !open_pages(pages, &mask)) return;
    EACH_PLACE {
        uint8_t *site = base + place.offset;
        if (place.file == file && site - MOST_MOVED >= pages.start && site < pages.end && matches(&place, site))
            divert((struct site){site, site + 2, place.number});
    }
    close_pages(pages, &mask);
}

/* A loader's `mmap` names its call, there or in its stub. An emulator, such as Valgrind, passes on its guest's, and
 * could not follow a jump to memory that it has not seen mapped. */
static int is_from_loader(const struct call *call) {
    uint8_t *site = call->next - 2;
    for (uint8_t *at = site - 5; at > site - MOST_MOVED && (at < site - 5 || is_readable(site)); at--) {
        uint8_t *move = *at == 0xe9 ? at + 5 + *(int32_t *)(at + 1) : at;
        if ((move == at || can_read(move, 8)) && is_same(move, "\xb8\x09\0\0\0", 5)) return 1;
    }
    return 0;
}

long map_library(const struct call *call) {
    uint8_t *at = (uint8_t *)as_asked(call);
    struct stat status;
    if ((long)at < 0 || call->c != (PROT_READ | PROT_EXEC) || SYS(fstat, call->e, &status)) return (long)at;
    long file = status.st_ino % 0xffff + 1, is_listed = 0;
    EACH_PLACE is_listed |= place.file == file;
    if (is_listed && is_from_loader(call)) rewrite_new_code(at - call->f, file, (struct pages){at, at + call->b});
    return (long)at;
}

/* With it go the listed places of the same library. */
void rewrite_sites(struct call *call, int is_new) {
    struct place own = {0};
    uint8_t *site = call->next - 2;
    EACH_PLACE if (!own.file && is_at(&place, site)) own = place;
    if (own.file && is_new)
        return rewrite_new_code(site - own.offset, own.file, (struct pages){site - own.offset, site + REACH});
    rewrite_site(call);
    if (!own.file || is_at(&own, site)) return; /* or one that cannot be rewritten would pay for this at each call */
    EACH_PLACE {
        uint8_t *its = site - own.offset + place.offset;
        if (place.file == own.file && is_at(&place, its)) rewrite_site(&(struct call){place.number, .next = its + 2});
    }
}
