/* What the shim's parts share. A snapshot holds its own copy of the code, so addresses and layouts must never change. */
#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/errno.h>
#include <linux/fcntl.h>
#include <linux/mman.h>
#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(hidden)
#define EXPORT __attribute__((visibility("protected")))

/* Ordinary memory to every sanitizer, and below where the kernel puts programs. Also in layout.py. */
#ifdef LOW /* for a job that has reserved the usual place */
#define CODE 0x4000000000
#else
#define CODE 0x552000000000
#endif
#define STATE ((struct state *)(CODE + 0xf000))
#define TABLE ((volatile struct table *)(CODE + 0x10000))
#define TABLE_PATH "/run/tidepool-identity/table"
#define SHIM_PATH "/run/tidepool-identity/shim" /* as it lies in memory */
#define COOKIE 0x7d1ec00c1e5afe55 /* a sixth argument that is never trapped */
#define PAGE 4096L
#define BILLION 1000000000L
#define TICK (BILLION / 100)
#define HANDLERS 128
#define SIGNALS 64
#define LEAD 59 /* the size of what process 1 writes after a new program's first call */
#define QUOTED(text) #text
#define TEXT(macro) QUOTED(macro)
#define COUNT(array) (long)(sizeof(array) / sizeof *(array))

/* These six are also in layout.py. */
struct identity { int64_t device, inode, changed, born, size, modified, blocks; uint32_t links, block_size; };
struct entry {
    int64_t device, inode, changed, born; /* as this host has them */
    struct identity shown;
    int64_t position, listed_inode, end; /* `end` and `first` to `is_whole` are of a folder's own listing */
    uint32_t name, first, count;
    uint8_t descends, is_whole, type, name_length;
};
struct mount { int64_t id, device, shown_id, shown_device, inode_offset; };
struct spent { int64_t total, user, system; }; /* nanoseconds to add */
struct task { int64_t id, parent, start, shown_start; struct spent process, thread, children; };
struct table { /* It may grow at its end, since no shim meets an earlier release's table. */
    int64_t restores, size, ticks, mounts, mount_count, tasks, task_count, entries, slots, slot_count, raw, allowance;
    int64_t devices, device_count, sieve, sieve_count;
};
struct place { uint32_t offset; uint16_t file, number; uint8_t before[24]; }; /* of a `syscall`. They follow the table. */

/* Each process's own. */
struct state {
    long handlers[HANDLERS + SIGNALS];
    struct additions *additions[16];
    int64_t checked[128];
    uint8_t *stubs[16], *vdso_copy;
    char *stacks[64];
    int has_table, has_small_stacks, is_rewriting, has_own_filter;
    int has_put_off, put_off[128]; /* threads that have a signal blocked until they leave the shim, by their ids' low bits */
    int restores;
};
#define HAS_PUT_OFF (CODE + 0xf000 + 3352)
_Static_assert(offsetof(struct state, has_put_off) == HAS_PUT_OFF % PAGE, "for the ways out");

_Static_assert(sizeof(struct state) <= PAGE, "the table follows it");

struct call { long number, a, b, c, d, e, f; uint8_t *next; };
struct frame { struct call call; long r15, r14, r13, r12, rbp, rbx, flags; char red_zone[128]; }; /* of a way in */
#define STUB 64
#define BEFORE_CANCELLING "\x4c\x89\x5c\x24\x08" /* the `mov` before the one `syscall` at which musl and glibc 2.41 cancel */

static inline long sys6(long number, long a, long b, long c, long d, long e, long f) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
    return number;
}
#define SYS_(n, a, b, c, d, e, f, ...) sys6(n, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define SYS(name, ...) SYS_(__NR_##name, __VA_ARGS__, 0, 0, 0, 0, 0, 0)

static inline long as_asked(const struct call *c) { return sys6(c->number, c->a, c->b, c->c, c->d, c->e, c->f); }
/* For a call that may wait, straight from a way in. A handler finds the thread at the program's own instruction. */
long as_asked_and_waiting(const struct call *call);
extern char about_to_wait[], waiting_call[], leaving[], last_pop[], last_jump[];

/* The kernel reads the mask before it refuses the request. */
static inline int can_read(const void *start, long size) {
    for (long at = 0; at < size; at += PAGE)
        if (SYS(rt_sigprocmask, -1, (char *)start + at, 0, 8) == -EFAULT) return 0;
    return start && SYS(rt_sigprocmask, -1, (char *)start + size - 8, 0, 8) != -EFAULT;
}

static inline void *allocate(long size) {
    long at = SYS(mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    return at < 0 ? NULL : (void *)at;
}

/* A restore can replace the table between any two instructions. Work that it overtakes is done again, and until
 * then reads nonsense safely: every offset is wrapped, and a table is never smaller than the one before. */
#define UNTIL_UNDISTURBED for (long seen_ = -1; seen_ != TABLE->restores && (seen_ = TABLE->restores, 1);)
static inline void *in_table(uint64_t offset) { return (char *)TABLE + (offset & (TABLE->size - 1)); }
#define ROW(kind, start, index) ((struct kind *)in_table(TABLE->start + (index) * sizeof(struct kind)))
#define BARRIER() __asm__ volatile("" ::: "memory")

static inline uint64_t mix(uint64_t x) {
    x = (x ^ x >> 32) * 0x9e3779b97f4a7c15;
    x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 32;
}

struct dirent { int64_t inode, next; uint16_t length; uint8_t type; char name[]; };
extern char from_site[], thunks[];

void *memcpy(void *to, const void *from, size_t size) {
    for (size_t i = 0; i < size; i++) ((volatile char *)to)[i] = ((const char *)from)[i];
    return to;
}

void *memset(void *to, int byte, size_t size) {
    while (size) ((volatile char *)to)[--size] = byte;
    return to;
}

size_t strlen(const char *text) {
    size_t size = 0;
    while (((const volatile char *)text)[size]) size++;
    return size;
}

static int is_same(const void *a, const void *b, size_t size) {
    for (size_t i = 0; i < size; i++)
        if (((const char *)a)[i] != ((const char *)b)[i]) return 0;
    return 1;
}
