/* The inner loop of a capture: fingerprint each page, and hash and hold those that have changed.
 *
 * It is C because Python cannot hash pages at the speed of memory, or outlive a SIGBUS. native.py mirrors
 * every struct. Any number of threads may call anything at once. See journal/one-pass.md. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

enum { PAGE = 4096, PAGES = 16, BLOCK = PAGE * PAGES, PASSES = 4, SHIFT = 16, WINDOW = 128, ANCHOR = 32 };
enum { PARTS = 1024, SPARE = 256 };
#define IN_FILE 0x80000000u /* marks a slot of the overflow file */
#define PACKED 0x20000000u  /* and one in a pack there: the pack's first slot, times PAGES, plus the page's index */

#include "names.h"

const char *open_pack(void *packer, const char *in, size_t size, size_t index); /* in packs.c */
size_t pack_block(void *packer, const char *block, unsigned kept, char *out);

/* A fingerprint is NH, the hash inside UMAC and Adiantum, in four passes with a shifted key. Its 256 bits are
 * then folded to 128 by two multiply-shift hashes. While the key is secret, two different pages share a
 * fingerprint with a chance of at most 2^-127, whatever they hold. */
typedef struct {
    uint32_t words[PAGE / 4 + SHIFT * (PASSES - 1)];
    uint64_t fold[2][PASSES + 1][2];
    uint64_t of_zeros[2]; /* XORed in, so that a page of zeros has a fingerprint of zeros */
} Key;

typedef struct { uint64_t half[2]; } Print;

static void nh_plain(const uint32_t *key, const char *page, uint64_t *sums) {
    memset(sums, 0, PASSES * sizeof *sums);
    for (int at = 0; at < PAGE / 4; at += 2) {
        uint32_t pair[2];
        memcpy(pair, page + 4 * at, sizeof pair);
        for (int pass = 0; pass < PASSES; pass++) {
            const uint32_t *its = key + at + SHIFT * pass;
            sums[pass] += (uint64_t)(uint32_t)(pair[0] + its[0]) * (uint32_t)(pair[1] + its[1]);
        }
    }
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static void nh_avx2(const uint32_t *key, const char *page, uint64_t *sums) {
    __m256i lanes[PASSES] = {0};
    for (int at = 0; at < PAGE / 4; at += 8) {
        __builtin_prefetch(page + 4 * at + PAGE); /* the hardware's prefetcher stops at a page's end */
        __m256i words = _mm256_loadu_si256((const void *)(page + 4 * at));
#pragma GCC unroll 4
        for (int pass = 0; pass < PASSES; pass++) {
            __m256i x = _mm256_add_epi32(words, _mm256_loadu_si256((const void *)(key + at + SHIFT * pass)));
            lanes[pass] = _mm256_add_epi64(lanes[pass], _mm256_mul_epu32(x, _mm256_srli_epi64(x, 32)));
        }
    }
#pragma GCC unroll 4
    for (int pass = 0; pass < PASSES; pass++)
        sums[pass] = (uint64_t)lanes[pass][0] + lanes[pass][1] + lanes[pass][2] + lanes[pass][3];
}

__attribute__((target("avx512f"))) static void nh_avx512(const uint32_t *key, const char *page, uint64_t *sums) {
    __m512i lanes[PASSES] = {0};
    for (int at = 0; at < PAGE / 4; at += 16) {
        __builtin_prefetch(page + 4 * at + PAGE);
        __m512i words = _mm512_loadu_si512(page + 4 * at);
#pragma GCC unroll 4
        for (int pass = 0; pass < PASSES; pass++) {
            __m512i x = _mm512_add_epi32(words, _mm512_loadu_si512(key + at + SHIFT * pass));
            lanes[pass] = _mm512_add_epi64(lanes[pass], _mm512_mul_epu32(x, _mm512_srli_epi64(x, 32)));
        }
    }
#pragma GCC unroll 4
    for (int pass = 0; pass < PASSES; pass++) sums[pass] = _mm512_reduce_add_epi64(lanes[pass]);
}
#endif

static void (*nh)(const uint32_t *, const char *, uint64_t *) = nh_plain;

void use_vectors(int most_bits) {
    nh = nh_plain, compress = compress_plain;
#ifdef __x86_64__
    if (most_bits >= 256 && __builtin_cpu_supports("avx2")) nh = nh_avx2, compress = compress_avx2;
    if (most_bits >= 512 && __builtin_cpu_supports("avx512f")) nh = nh_avx512, compress = compress_avx512;
#endif
}

void fingerprint(const Key *key, const char *pages, size_t count, Print *prints) {
    for (size_t page = 0; page < count; page++) {
        uint64_t sums[PASSES + 1];
        nh(key->words, pages + page * PAGE, sums);
        sums[PASSES] = 1;
        for (int half = 0; half < 2; half++) {
            unsigned __int128 total = 0;
            for (int i = 0; i <= PASSES; i++)
                total += ((unsigned __int128)key->fold[half][i][1] << 64 | key->fold[half][i][0]) * sums[i];
            prints[page].half[half] = (uint64_t)(total >> 64) ^ key->of_zeros[half];
        }
    }
}

/* A weak hash of a few bytes. It is only a hint at where data has moved to. */
static uint64_t anchor_at(const char *bytes) {
    uint64_t w[ANCHOR / 8];
    memcpy(w, bytes, sizeof w);
    uint64_t sum = w[0] + (w[1] << 17 | w[1] >> 47) + (w[2] << 33 | w[2] >> 31) + (w[3] << 49 | w[3] >> 15);
    return (sum ^ sum >> 29) * 0x9E3779B97F4A7C15u;
}

void anchors(const char *pages, const int64_t *wanted, size_t count, uint64_t *found) {
    for (size_t i = 0; i < count; i++) found[i] = anchor_at(pages + wanted[i] * PAGE);
}

/* Sorted anchors, and a sieve with a bit for the top `bits` of each. */
typedef struct { const uint64_t *sorted; uint64_t count; const uint8_t *sieve; uint64_t bits; } Anchors;

static inline int64_t index_of(const Anchors *known, uint64_t anchor) {
    uint64_t bit = anchor >> (64 - known->bits), low = 0;
    if (!(known->sieve[bit / 8] >> bit % 8 & 1)) return -1;
    for (uint64_t left = known->count; left > 1; left -= left / 2)
        if (known->sorted[low + left / 2] <= anchor) low += left / 2;
    return known->sorted[low] == anchor ? (int64_t)low : -1;
}

/* Lists up to `room` offsets at which a known anchor lies, each with its index. */
size_t find_anchors(const char *bytes, size_t size, const Anchors *known, int64_t *found, size_t room) {
    size_t count = 0;
    for (size_t at = 0; at + ANCHOR <= size && count < room; at++) {
        int64_t index = index_of(known, anchor_at(bytes + at));
        if (index < 0) continue;
        found[2 * count] = at;
        found[2 * count++ + 1] = index;
        if (at + BLOCK + ANCHOR <= size && index_of(known, anchor_at(bytes + at + BLOCK)) >= 0)
            at += BLOCK - 1; /* the whole block has moved */
    }
    return count;
}

/* Free slots: those listed, and then all from `fresh` on, up to `limit` in all. */
typedef struct { const uint32_t *listed; uint64_t count, fresh, limit, taken; } Supply;
typedef struct { char *memory; int64_t file; Supply in_memory, in_file; uint8_t *pack_slots; } Pool;

static int take(Supply *supply, int count, uint32_t mark, uint32_t *slots) {
    uint64_t first = __atomic_fetch_add(&supply->taken, count, __ATOMIC_RELAXED);
    if (first + count > supply->limit) return 0;
    for (uint64_t i = first; i < first + count; i++)
        *slots++ = mark | (i < supply->count ? supply->listed[i] : supply->fresh + i - supply->count);
    return 1;
}

/* Moves all of `size` bytes. Returns 0, or an errno: ENODATA if the file ends first. */
static int move(int writing, int file, char *bytes, size_t size, off_t at) {
    while (size) {
        ssize_t done = writing ? pwrite(file, bytes, size, at) : pread(file, bytes, size, at);
        if (done < 0 && errno == EINTR) continue;
        if (done <= 0) return done ? errno : ENODATA;
        bytes += done, size -= done, at += done;
    }
    return 0;
}

static size_t run_length(const uint32_t *slots, size_t count) {
    size_t run = 1;
    while (run < count && slots[run] == slots[0] + run) run++;
    return run;
}

/* Of some pages of a file, by their numbers. Returns 0 or an errno. */
int fingerprint_in(const Key *key, int file, const int64_t *pages, size_t count, Print *prints) {
    char buffer[BLOCK] __attribute__((aligned(64)));
    for (size_t i = 0, run; i < count; i += run) {
        for (run = 1; run < PAGES && i + run < count && pages[i + run] == pages[i] + (int64_t)run;) run++;
        int error = move(0, file, buffer, run * PAGE, pages[i] * PAGE);
        if (error) return error;
        fingerprint(key, buffer, run, prints + i);
    }
    return 0;
}

/* Some pages of one process, all in one cell. `output` is the index of the first page's lender. */
enum { CELL = 32, NOBODY = -1 };
typedef struct { int64_t place, count, process, output; } Piece;
typedef struct { Print print; int64_t lender; } Version;

/* Gives each page the first process that has the same content at its place, or NOBODY for zeros below `plain_end`.
 * The pieces are sorted by cell, so that a page that many share is fetched from memory once. A place's page is its
 * remainder by `plain_end`. `versions` has room for CELL for each process. Returns 0 or an errno. */
int find_lenders(const Key *key, const int *memories, const Piece *pieces, size_t count, int64_t plain_end,
                 Version *versions, int16_t *lenders) {
    char buffer[CELL * PAGE] __attribute__((aligned(64))), latest[CELL][PAGE] __attribute__((aligned(64)));
    int known[CELL] = {0}, ages[CELL]; /* of the `latest` at each place, which is quicker to compare than to hash */
    for (const Piece *it = pieces; it < pieces + count; it++) {
        if (it > pieces && it->place / CELL != it[-1].place / CELL) memset(known, 0, sizeof known);
        int error = move(0, memories[it->process], buffer, it->count * PAGE, it->place % plain_end * PAGE);
        if (error) return error;
        for (int page = 0; page < it->count; page++) {
            int at = (it->place + page) % CELL, age = known[at] - 1;
            if (!known[at] || memcmp(latest[at], buffer + page * PAGE, PAGE)) {
                Print print;
                fingerprint(key, memcpy(latest[at], buffer + page * PAGE, PAGE), 1, &print);
                while (age >= 0 && memcmp(&versions[age * CELL + at].print, &print, sizeof print)) age--;
                if (age < 0) {
                    int is_free = it->place < plain_end && !(print.half[0] | print.half[1]);
                    versions[(age = known[at]++) * CELL + at] = (Version){print, is_free ? NOBODY : it->process};
                }
                ages[at] = age;
            }
            lenders[it->output + page] = versions[ages[at] * CELL + at].lender;
        }
    }
    return 0;
}

/* It writes past the caches, which spares reading what is overwritten. */
static void stream(char *to, const char *from, size_t size) {
#ifdef __x86_64__
    for (size_t at = 0; at < size; at += 16) _mm_stream_si128((void *)(to + at), _mm_loadu_si128((const void *)(from + at)));
    _mm_sfence();
#else
    memcpy(to, from, size);
#endif
}

static int is_packed(uint32_t slot) { return slot >> 29 == (IN_FILE | PACKED) >> 29; }

/* Copies the first few pages, which share a pack, and counts them in `run`. */
static int gather_pack(const Pool *pool, void *packer, const uint32_t *slots, size_t count, char *pages, size_t *run) {
    char pack[BLOCK];
    size_t first = slots[0] % PACKED / PAGES, size = pool->pack_slots[first] * PAGE;
    for (*run = 1; *run < count && slots[*run] / PAGES == slots[0] / PAGES && slots[*run] > slots[*run - 1];) ++*run;
    int error = move(0, pool->file, pack, size, first * PAGE);
    const char *found = error ? NULL : open_pack(packer, pack, size, slots[*run - 1] % PAGES);
    if (!found) return error ? error : EIO;
    for (size_t i = 0; i < *run; i++) memcpy(pages + i * PAGE, found + slots[i] % PAGES * PAGE, PAGE);
    return 0;
}

int begins_pack(uint32_t slot) { return is_packed(slot) && slot % PAGES == 0; }

/* Reads the pack that some of those slots begin, if it takes less room than their pages. Returns how many, or 0. */
size_t read_pack(const Pool *pool, const uint32_t *slots, size_t count, char *out) {
    size_t first = slots[0] % PACKED / PAGES, run = run_length(slots, count < PAGES ? count : PAGES);
    if (!begins_pack(slots[0]) || pool->pack_slots[first] >= run) return 0;
    return move(0, pool->file, out, pool->pack_slots[first] * PAGE, first * PAGE) ? 0 : run;
}

/* Slot 0 is a page of zeros. Pages from the file come with no guarantee. */
int gather(const Pool *pool, void *packer, const uint32_t *slots, size_t count, char *pages) {
    for (size_t i = 0, run; i < count; i += run) {
        run = run_length(slots + i, count - i);
        off_t at = (off_t)(slots[i] & ~IN_FILE) * PAGE;
        int error = 0;
        if (is_packed(slots[i])) error = gather_pack(pool, packer, slots + i, count - i, pages + i * PAGE, &run);
        else if (slots[i] & IN_FILE) error = move(0, pool->file, pages + i * PAGE, run * PAGE, at);
        else memcpy(pages + i * PAGE, pool->memory + at, run * PAGE);
        if (error) return error;
    }
    return 0;
}

/* A holder's read of many short runs, each straight to its place. A slot has `size` bytes. `order` sorts them, and
 * those marked IN_FILE are in the second file. One call spans gaps of up to `gap`, which go to SPARE slots. */
int read_slots(int file, int second, const uint32_t *slots, const int64_t *order, size_t count, char *pages,
               char *spare, uint32_t gap, size_t size) {
    struct iovec parts[PARTS];
    for (size_t i = 0; i < count;) {
        uint32_t first = slots[order[i]], end = first, skipped = 0;
        if (!first) {
            memset(pages + order[i++] * size, 0, size);
            continue;
        }
        int used = 0;
        for (; i < count && used < PARTS - 1; i++, end++) {
            uint32_t unwanted = slots[order[i]] - end; /* vast, if it is the last slot again */
            char *to = pages + order[i] * size;
            if (unwanted > gap || skipped + unwanted > SPARE) break;
            if (unwanted) parts[used++] = (struct iovec){spare + skipped * size, unwanted * size};
            skipped += unwanted, end += unwanted;
            if (used && !unwanted && order[i] == order[i - 1] + 1) parts[used - 1].iov_len += size;
            else parts[used++] = (struct iovec){to, size};
        }
        ssize_t done;
        do done = preadv(first & IN_FILE ? second : file, parts, used, (off_t)(first & ~IN_FILE) * size);
        while (done < 0 && errno == EINTR);
        if (done != (ssize_t)((end - first) * size)) return done < 0 ? errno : ENODATA;
    }
    return 0;
}

typedef struct { uint32_t first, count; } Span; /* a row has a fingerprint for each page up to its file's end */

typedef struct {
    uint64_t size;     /* of its file */
    uint64_t anchor;   /* of its first page that is not zeros */
    uint32_t name;     /* where its file's name begins */
    uint32_t position; /* in blocks */
    int32_t former;    /* its row in the last capture, or -1 */
    int32_t owner;
    uint16_t present, changed; /* a bit for each page */
    int32_t folder;    /* the descriptor of its file's folder */
    uint32_t parts;    /* where its pages' parts are kept, or 0 */
    Span prints;       /* where its fingerprints go */
    uint16_t skipped;  /* a bit for each page that counts as zeros, and must not be read */
    uint16_t shared;   /* and for each that another process may have too */
} Row;

typedef struct __attribute__((packed)) { Part hash; uint16_t present; } Name;
typedef struct { Part (*of_blocks)[PAGES]; Supply free; const uint32_t *formers; } KeptParts;

enum { HOLD_NONE, HOLD_CHANGED, HOLD_ALL };
typedef struct {
    const Key *key;
    const Print *formers;
    const Span *former_spans;
    Pool *pool;
    int64_t hold;
    const Print *early_prints; /* if not null, of a head start's copies, laid out as `formers` */
    const uint32_t (*early_slots)[PAGES];
    const uint16_t *dirty; /* if not null, for each former row, the pages that count as changed anyway */
    KeptParts *kept;       /* if not null, blocks that differ from their formers are named */
} Pass;

typedef struct {
    const char *names;
    int64_t file;       /* if not -1, the rows' one file, already open */
    const char *mapped; /* if not null, the first `mapped_blocks` of the rows' one file */
    uint64_t mapped_blocks;
    int64_t process;    /* if not 0, the one whose memory `file` is */
    Row *rows;
    Print *prints;
    uint32_t (*slots)[PAGES];
    uint64_t count, done;
    uint64_t start;     /* where the rows' file begins in `file` */
    const char *given;  /* if not null, the next of the rows' pages that are not skipped, end to end */
    Name *block_names;
    void *packer;
} Task;

/* Pages and blocks that wait to be hashed, since the vectors are only full with several at once. */
enum { WAITING = 32 };
typedef struct {
    char pages[BLOCK] __attribute__((aligned(64)));
    uint8_t places[PAGES];
    Part *outputs[PAGES], parts[WAITING][PAGES];
    uint16_t present[WAITING];
    size_t rows[WAITING], page_count, row_count;
} Waiting;

static void hash_waiting_pages(Waiting *waiting) {
    hash_some(waiting->pages, waiting->places, waiting->page_count, waiting->outputs);
    waiting->page_count = 0;
}

static void name_waiting_rows(const Pass *pass, Task *task, Waiting *waiting) {
    Part hashes[WAITING];
    hash_waiting_pages(waiting);
    join_parts(waiting->parts, waiting->present, waiting->row_count, hashes);
    for (size_t i = 0; i < waiting->row_count; i++) {
        uint32_t kept = task->rows[waiting->rows[i]].parts;
        task->block_names[waiting->rows[i]] = (Name){hashes[i], waiting->present[i]};
        if (kept) memcpy(pass->kept->of_blocks[kept], waiting->parts[i], sizeof *waiting->parts);
    }
    waiting->row_count = 0;
}

/* `same` flags the pages that are as they were, and in the same places among those that are not zeros. */
static void name(const Pass *pass, Task *task, Waiting *waiting, const char *block, unsigned same) {
    Row *row = task->rows + task->done;
    uint32_t known = same ? pass->kept->formers[row->former] : 0;
    unsigned wanted = known ? row->present & ~same : row->present;
    Part *parts = waiting->parts[waiting->row_count];
    if (known) memcpy(parts, pass->kept->of_blocks[known], sizeof *waiting->parts);
    if (wanted == 0xFFFF) hash_pages(block, &row->present, &row->present, 1, (Part(*)[PAGES])parts);
    else for (; wanted; wanted &= wanted - 1) {
        int page = __builtin_ctz(wanted);
        memcpy(waiting->pages + waiting->page_count * PAGE, block + page * PAGE, PAGE);
        waiting->places[waiting->page_count] = place_of(row->present, page);
        waiting->outputs[waiting->page_count++] = parts + page;
        if (waiting->page_count == PAGES) hash_waiting_pages(waiting);
    }
    /* Only a block that has changed in part is likely to do so again. */
    if (same) take(&pass->kept->free, 1, 0, &row->parts);
    waiting->rows[waiting->row_count] = task->done;
    waiting->present[waiting->row_count++] = row->present;
    if (waiting->row_count == WAITING) name_waiting_rows(pass, task, waiting);
}

/* Finds slots in the file for some pages of a block. If packing spares one, it writes them too. */
static int spill(Pool *pool, void *packer, const char *block, unsigned kept, uint32_t *slots) {
    char pack[BLOCK + PAGE];
    size_t count = __builtin_popcount(kept), size = count > 1 ? pack_block(packer, block, kept, pack) : PAGE;
    size_t needed = (size + PAGE - 1) / PAGE;
    if (needed >= count) return take(&pool->in_file, count, IN_FILE, slots) ? 0 : EFBIG;
    do if (!take(&pool->in_file, needed, 0, slots)) return EFBIG;
    while (run_length(slots, needed) < needed);
    size_t first = slots[0];
    pool->pack_slots[first] = needed;
    for (size_t i = 0; i < count; i++) slots[i] = IN_FILE | PACKED | (first * PAGES + i);
    memset(pack + size, 0, needed * PAGE - size);
    return move(1, pool->file, pack, needed * PAGE, first * PAGE);
}

static int hold(const Pass *pass, void *packer, const char *block, Row *row, const Print *prints, uint32_t *slots) {
    Pool *pool = pass->pool;
    unsigned kept = pass->hold == HOLD_ALL ? row->present : row->present & row->changed;
    unsigned early = 0;
    if (pass->early_slots && row->former >= 0) {
        const Print *copied = pass->early_prints + pass->former_spans[row->former].first;
        for (int page = 0; page < PAGES; page++)
            if (kept >> page & 1 && pass->early_slots[row->former][page])
                early |= !memcmp(prints + page, copied + page, sizeof *prints) << page;
    }
    uint32_t taken[PAGES], *next = taken;
    int count = __builtin_popcount(kept & ~early), in_memory = !count || take(&pool->in_memory, count, 0, taken);
    int error = in_memory ? 0 : spill(pool, packer, block, kept & ~early, taken);
    if (error) return error;
    for (int page = 0; page < PAGES; page++) slots[page] = (kept & ~early) >> page & 1 ? *next++ : 0;
    for (size_t page = 0, run; page < PAGES; page += run) {
        run = slots[page] ? run_length(slots + page, PAGES - page) : 1;
        off_t at = (off_t)(slots[page] & ~IN_FILE) * PAGE;
        if (is_packed(slots[page])) continue;
        if (slots[page] & IN_FILE) error = move(1, pool->file, (char *)block + page * PAGE, run * PAGE, at);
        else if (slots[page]) stream(pool->memory + at, block + page * PAGE, run * PAGE);
        if (error) return error;
    }
    for (int page = 0; page < PAGES; page++)
        if (early >> page & 1) slots[page] = pass->early_slots[row->former][page];
    return 0;
}

static int take_in(const Pass *pass, Task *task, Waiting *waiting, const char *block, size_t pages) {
    static const Print none;
    Row *row = task->rows + task->done;
    Print *prints = task->prints + row->prints.first;
    Span former = row->former < 0 ? (Span){0} : pass->former_spans[row->former];
    for (size_t page = 0; page < pages; page++) /* a skipped page's part of the block holds anything */
        if (row->skipped >> page & 1) prints[page] = none;
        else fingerprint(pass->key, block + page * PAGE, 1, prints + page);
    memset(task->slots[task->done], 0, sizeof *task->slots);
    unsigned present = 0, were_present = 0, differ = 0;
    for (size_t page = 0; page < pages || page < former.count; page++) {
        const Print *now = page < pages ? prints + page : &none;
        const Print *then = page < former.count ? pass->formers + former.first + page : &none;
        present |= !!memcmp(now, &none, sizeof none) << page;
        were_present |= !!memcmp(then, &none, sizeof none) << page;
        differ |= !!memcmp(now, then, sizeof none) << page;
    }
    row->present = present, row->parts = 0;
    row->changed = differ | (pass->dirty && row->former >= 0 ? pass->dirty[row->former] : 0);
    if (!present) return 0;
    row->anchor = anchor_at(block + __builtin_ctz(present) * PAGE);
    if (pass->kept && !differ) row->parts = pass->kept->formers[row->former];
    if (pass->kept && differ) name(pass, task, waiting, block, present == were_present ? present & ~differ : 0);
    int wanted = pass->hold == HOLD_ALL || (pass->hold != HOLD_NONE && row->changed);
    return wanted ? hold(pass, task->packer, block, row, prints, task->slots[task->done]) : 0;
}

/* Reading a mapped file raises SIGBUS if it has been cut short, or if the disk fails. */
static __thread __attribute__((tls_model("initial-exec"))) sigjmp_buf *volatile escape;
static struct sigaction former_action;

/* The tables that spill.py has mapped, each from its start to its end. A page that the disk cannot give back
 * becomes one of zeros, and spill.py then lets nothing count that was worked out meanwhile. */
volatile uint64_t mapped_tables[4096][2];
uint64_t lost_table_pages;

static int replaces_table_page(uint64_t at) {
    for (size_t table = 0; table < sizeof mapped_tables / sizeof *mapped_tables; table++)
        if (at < mapped_tables[table][1] && mapped_tables[table][0] <= at) {
            __atomic_add_fetch(&lost_table_pages, 1, __ATOMIC_SEQ_CST); /* before any thread reads the zeros */
            int flags = MAP_FIXED | MAP_SHARED | MAP_ANONYMOUS;
            return mmap((void *)(at - at % PAGE), PAGE, PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED;
        }
    return 0;
}

static void on_bus_error(int signal, siginfo_t *fault, void *context) {
    (void)context;
    if (fault->si_code > 0 && replaces_table_page((uint64_t)fault->si_addr)) return;
    if (escape) siglongjmp(*escape, 1);
    sigaction(signal, &former_action, NULL);
    raise(signal);
}

void catch_bus_errors(void) {
    struct sigaction ours = {.sa_sigaction = on_bus_error, .sa_flags = SA_NODEFER | SA_SIGINFO}, former;
    if (!sigaction(SIGBUS, &ours, &former) && former.sa_sigaction != on_bus_error) former_action = former;
}

static int take_in_mapped(const Pass *pass, Task *task, Waiting *waiting, const char *block) {
    sigjmp_buf here;
    if (sigsetjmp(here, 0)) {
        escape = NULL;
        name_waiting_rows(pass, task, waiting); /* so that nothing of this row is left to spoil the next try */
        return EFAULT;
    }
    escape = &here;
    int error = take_in(pass, task, waiting, block, PAGES);
    escape = NULL;
    return error;
}

/* Only what is in memory is read through the mapping, since touching a hole in tmpfs would fill it. */
typedef struct { uint64_t first, count; unsigned char pages[WINDOW][PAGES]; } Resident;

static int is_resident(const Task *task, Resident *known, uint64_t position) {
    if (position >= task->mapped_blocks) return 0;
    if (position - known->first >= known->count) {
        known->first = position;
        known->count = task->mapped_blocks - position < WINDOW ? task->mapped_blocks - position : WINDOW;
        if (mincore((char *)task->mapped + position * BLOCK, known->count * BLOCK, known->pages[0]))
            memset(known->pages, 0, sizeof known->pages);
    }
    int all = 1;
    for (int page = 0; page < PAGES; page++) all &= known->pages[position - known->first][page];
    return all;
}

/* It copies once, where /proc/PID/mem copies twice. But it would give a process its own copy of a page that it
 * shares, and cannot read one that the process has protected. */
static int read_process(pid_t process, const struct iovec *runs, int count, const char *buffer, off_t at) {
    struct iovec there[PAGES / 2];
    ssize_t size = 0;
    for (int i = 0; i < count; size += runs[i++].iov_len)
        there[i] = (struct iovec){(void *)(at + ((char *)runs[i].iov_base - buffer)), runs[i].iov_len};
    return process_vm_readv(process, runs, count, there, count, 0) == size;
}

/* Reading a page that a process has never touched would make the kernel give it one. */
static int read_block(Task *task, int file, const Row *row, char *buffer, size_t size, off_t at) {
    struct iovec runs[PAGES / 2];
    int count = 0, error = 0;
    for (size_t from = 0, to; from < size; from = to) {
        unsigned is_skipped = row->skipped >> from / PAGE & 1;
        for (to = from + PAGE; to < size && (row->skipped >> to / PAGE & 1) == is_skipped;) to += PAGE;
        if (!is_skipped) runs[count++] = (struct iovec){buffer + from, (to < size ? to : size) - from};
    }
    /* The last row is read from the file, which fails if the process has ended and another may have its id. */
    pid_t process = row->shared || task->done + 1 == task->count ? 0 : task->process;
    if (process && read_process(process, runs, count, buffer, task->start + at)) return 0;
    for (struct iovec *run = runs; run < runs + count && !error; run++)
        if (task->given) memcpy(run->iov_base, task->given, run->iov_len), task->given += run->iov_len + -run->iov_len % PAGE;
        else error = move(0, file, run->iov_base, run->iov_len, task->start + at + ((char *)run->iov_base - buffer));
    return error;
}

/* Goes on from row `done`. Returns 0, or the errno of the row at which it stopped. */
int scan(const Pass *pass, Task *task) {
    char buffer[BLOCK] __attribute__((aligned(64)));
    Resident resident = {0};
    Waiting waiting;
    waiting.page_count = waiting.row_count = 0;
    int own = -1, error = 0;
    for (uint32_t opened = 0; task->done < task->count; task->done++) {
        const Row *row = task->rows + task->done;
        uint64_t at = (uint64_t)row->position * BLOCK, size = row->size - at < BLOCK ? row->size - at : BLOCK;
        if (size == BLOCK && is_resident(task, &resident, row->position)) {
            if (!(error = take_in_mapped(pass, task, &waiting, task->mapped + at))) continue;
            if (error != EFAULT) break; /* otherwise reading it will tell what is wrong */
        }
        if (task->file < 0 && !task->given && (own < 0 || opened != row->name)) {
            if (own >= 0) close(own);
            opened = row->name;
            own = openat(row->folder, task->names + opened,
                         O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_NOATIME | O_CLOEXEC);
            if (own < 0 && (error = errno)) break;
        }
        if ((error = read_block(task, task->file < 0 ? own : task->file, row, buffer, size, at))) break;
        memset(buffer + size, 0, -size % PAGE);
        if ((error = take_in(pass, task, &waiting, buffer, (size + PAGE - 1) / PAGE))) break;
    }
    if (own >= 0) close(own);
    name_waiting_rows(pass, task, &waiting);
    return error;
}

/* `access` is the atime less the mtime, in nanoseconds and two's complement. */
typedef struct { int64_t mode, size, allocated, links, seconds, nanoseconds; uint64_t device, inode, access, changed; } Status;

/* The status of each of some names, which end in zero bytes. Returns 0 or an errno. */
int look(const int *folders, const char *names, const uint32_t *starts, size_t count, Status *found) {
    for (size_t i = 0; i < count; i++) {
        struct stat it;
        if (fstatat(folders[i], names + starts[i], &it, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)) return errno;
        uint64_t later = (uint64_t)it.st_atim.tv_sec - it.st_mtim.tv_sec;
        found[i] = (Status){it.st_mode, it.st_size, it.st_blocks * 512, it.st_nlink,
                            it.st_mtim.tv_sec, it.st_mtim.tv_nsec, it.st_dev, it.st_ino,
                            later * 1000000000 + it.st_atim.tv_nsec - it.st_mtim.tv_nsec,
                            (uint64_t)it.st_ctim.tv_sec * 1000000000 + it.st_ctim.tv_nsec};
    }
    return 0;
}
