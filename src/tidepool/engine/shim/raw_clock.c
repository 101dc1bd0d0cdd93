/* CLOCK_MONOTONIC_RAW. A time namespace gives it the monotonic clock's offset, and NTP sets those two apart by another
 * amount on each host. The vDSO is made to leave that one clock to a system call, which the shim corrects. */
#include <asm/auxvec.h>

#define ARCH_SET_FS 0x1002 /* a static program asks for this before it can read a clock */

static uint8_t *find_vdso(void) {
    long file = SYS(open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC), used = 0, start = 0, size;
    char text[1024], line[96];
    while (!start && (size = SYS(read, file, text, sizeof text)) > 0)
        for (char *at = text; !start && at < text + size; at++) {
            if (used < COUNT(line) - 1) line[used++] = *at;
            if (*at != '\n') continue;
            line[used] = 0, used = 0;
            for (char *digit = line; ends_with(line, "  [vdso]\n") && *digit != '-'; digit++)
                start = 16 * start + (*digit > '9' ? *digit - 'a' + 10 : *digit - '0');
        }
    return SYS(close, file), (uint8_t *)start;
}

/* Far quicker, but only for a program that this kernel has started. */
static uint8_t *first_vdso(void) {
    struct { long kind; uint8_t *value; } facts[32];
    long file = SYS(open, "/proc/self/auxv", O_RDONLY | O_CLOEXEC), size = SYS(read, file, facts, sizeof facts);
    SYS(close, file);
    for (long i = 0; i < size / (long)sizeof *facts; i++)
        if (facts[i].kind == AT_SYSINFO_EHDR && is_kernels(facts[i].value) && is_same(facts[i].value, "\177ELF", 4))
            return facts[i].value;
    return find_vdso();
}

/* The vDSO tests for the coarse clocks' bits, and failing that for this clock's bit or number. Returns that operand. */
static uint8_t *test_after_coarse(uint8_t *at, struct pages vdso) {
    const int is_far = at[2] == 0x0f, condition = is_far ? at[3] - 0x10 : at[2];
    if (!is_same(at, "\xa8\x60", 2) || (condition & ~1) != 0x74) return NULL;
    uint8_t *next = at + (is_far ? 8 : 4);
    if (condition == 0x74) next += is_far ? *(int32_t *)(at + 4) : (int8_t)at[3];
    if (next < vdso.start || next + 3 > vdso.end) return NULL;
    if (next[0] == 0xa8 && next[1] == 1 << CLOCK_MONOTONIC_RAW) return next + 1;
    return next[0] == 0x83 && next[1] >= 0xf8 && next[2] == CLOCK_MONOTONIC_RAW ? next + 2 : NULL;
}

/* No other thread of this process is running. Clock 0 never comes to that test. */
static __attribute__((noinline)) void divert_raw_clock(uint8_t *(*find)(void)) {
    uint8_t *start = TABLE->raw ? find() : NULL, *operand = NULL;
    if (!start) return;
    const struct pages vdso = vdso_around(start);
    long found = 0;
    for (uint8_t *at = vdso.start + HEADER; at + 8 < vdso.end; at++)
        if (*at == 0xa8 && test_after_coarse(at, vdso)) operand = test_after_coarse(at, vdso), found++;
    if (found != 1 || SYS(mprotect, vdso.start, vdso.end - vdso.start, PROT_READ | PROT_WRITE | PROT_EXEC)) return;
    *operand = 0;
    SYS(mprotect, vdso.start, vdso.end - vdso.start, PROT_READ | PROT_EXEC);
}
