/* Packs runs of pages, and unpacks them. packs.py calls it, and docs/formats/copy-store.md has the layout.
 *
 * It needs only the 16-byte vectors that every x86_64 CPU has. See journal/packed-frames.md. */

#include <stdint.h>
#include <string.h>

enum { PAGE = 4096, MOST_PAGES = 32, MOST = MOST_PAGES * PAGE, UNIT = 64, WORD = 8, SERIES = 16 };
enum { STRIDE = MOST / WORD + 64 }; /* between planes, which would otherwise share their places in the cache */
enum { TRIAL_PAGES = 2, TRIAL_EVERY = 1024 };
enum { RAW, ZSTD, PLANES, DIFFERENCES };

typedef struct { uint64_t half[2]; } Print;
typedef struct { Print digest; uint32_t size; uint16_t codec, count; } Head;

void fingerprint(const void *key, const void *pages, size_t count, Print *prints); /* in native.c */
int gather(const void *pool, void *packer, const uint32_t *slots, size_t count, void *pages);
int begins_pack(uint32_t slot);
size_t read_pack(const void *pool, const uint32_t *slots, size_t count, void *out);

/* One thread's libzstd and scratch space. The functions come from the library that Python has loaded. */
typedef struct {
    size_t (*compress)(void *, void *, size_t, const void *, size_t);
    size_t (*decompress)(void *, void *, size_t, const void *, size_t);
    void *matching, *coding, *decoding; /* `coding` looks for next to no matches, as planes have none */
    uint8_t *planes, *pages, *gathered;
    const void *digest_key;
    uint64_t codec, trusted_pages; /* the last trial's choice, and for how much longer it holds */
    double expected;               /* the share that it left */
} Packer;

typedef uint8_t Bytes __attribute__((vector_size(16), aligned(1), may_alias));
typedef uint64_t Word __attribute__((aligned(1), may_alias));

#define UNROLLED _Pragma("GCC unroll 16")
#define ZIP_2(at) at, at + 16, at + 1, at + 17
#define ZIP_8(at) ZIP_2(at), ZIP_2(at + 2), ZIP_2(at + 4), ZIP_2(at + 6)
#ifdef __clang__
#define ZIPPED(a, b, at) __builtin_shufflevector(a, b, ZIP_8(at))
#else
#define ZIPPED(a, b, at) __builtin_shuffle(a, b, (Bytes){ZIP_8(at)})
#endif

/* Of 128 bytes. Four riffles turn sixteen words into eight planes, and three more turn them back. */
static inline __attribute__((always_inline)) void riffle(Bytes *lines, int times) {
    UNROLLED for (int turn = 0; turn < times; turn++) {
        Bytes next[WORD];
        UNROLLED for (int i = 0; i < WORD / 2; i++) {
            next[2 * i] = ZIPPED(lines[i], lines[i + WORD / 2], 0);
            next[2 * i + 1] = ZIPPED(lines[i], lines[i + WORD / 2], 8);
        }
        UNROLLED for (int i = 0; i < WORD; i++) lines[i] = next[i];
    }
}

/* Byte k of every word goes to plane k. */
static void split(const uint8_t *in, size_t size, uint8_t *planes) {
    for (size_t at = 0; at < size; at += WORD * sizeof(Bytes)) {
        Bytes lines[WORD];
        UNROLLED for (int i = 0; i < WORD; i++) lines[i] = ((const Bytes *)(in + at))[i];
        riffle(lines, 4);
        UNROLLED for (int k = 0; k < WORD; k++) *(Bytes *)(planes + k * STRIDE + at / WORD) = lines[k];
    }
}

static void join(const uint8_t *const *planes, size_t size, uint8_t *out) {
    for (size_t at = 0; at < size; at += WORD * sizeof(Bytes)) {
        Bytes lines[WORD];
        UNROLLED for (int k = 0; k < WORD; k++) lines[k] = *(const Bytes *)(planes[k] + at / WORD);
        riffle(lines, 3);
        UNROLLED for (int i = 0; i < WORD; i++) ((Bytes *)(out + at))[i] = lines[i];
    }
}

/* A smooth series of doubles leaves small second differences. Each sixteen keep only as many bits as the largest. */
static size_t narrow(const uint8_t *in, size_t size, uint8_t *out) {
    uint64_t word = 0, step = 0, bends[SERIES];
    uint8_t *at = out;
    for (const Word *next = (const Word *)in; next < (const Word *)(in + size);) {
        uint64_t all = 0;
        if (at + 1 + sizeof bends + WORD > out + size) return size;
        UNROLLED for (int i = 0; i < SERIES; i++, next++) {
            uint64_t bend = *next - word - step;
            step += bend, word = *next;
            all |= bends[i] = bend << 1 ^ -(bend >> 63);
        }
        unsigned bits = *at++ = !all ? 0 : all >> 56 ? 64 : 64 - __builtin_clzll(all | 128);
        UNROLLED for (unsigned i = 0; i < SERIES; i++) { /* a word's first byte is the last of the one before it */
            unsigned shift = i * bits % 8;
            *(Word *)(at + i * bits / 8) = bends[i] << shift | (i ? bends[i - 1] >> 1 >> (bits - shift - 1) % 64 : 0);
        }
        at += bits * SERIES / 8;
    }
    memset(at, 0, WORD); /* so that every word can be read at once */
    return at + WORD - out;
}

static int widen(const uint8_t *in, size_t in_size, uint8_t *out, size_t size) {
    uint64_t word = 0, step = 0;
    for (const uint8_t *end = in + in_size, *stop = out + size; out < stop; out += SERIES * WORD) {
        unsigned bits = in < end ? *in++ : 255;
        if (bits > 64 || in + bits * SERIES / 8 + WORD > end) return 0;
        uint64_t mask = bits < 64 ? (1ull << bits) - 1 : ~0ull;
        UNROLLED for (unsigned i = 0; i < SERIES; i++) {
            uint64_t bend = *(const Word *)(in + i * bits / 8) >> i * bits % 8 & mask;
            ((Word *)out)[i] = word += step += bend >> 1 ^ -(bend & 1);
        }
        in += bits * SERIES / 8;
    }
    return 1;
}

/* Whether 256 of its bytes make so few equal pairs that coding them would gain little. Noise makes 128. */
static int is_noise(const uint8_t *plane, size_t size) {
    uint16_t seen[256] = {0};
    int pairs = 0;
    for (size_t i = 0, step = size / 256 - 1; i < 256; i++) pairs += seen[plane[i * step]]++;
    return pairs < 300;
}

/* Returns the bytes that it wrote, or `size` if that saves nothing. An error of libzstd is a vast number. */
static size_t encode(Packer *packer, int codec, const uint8_t *in, size_t size, uint8_t *out) {
    if (codec == RAW) return size;
    if (codec == DIFFERENCES) return narrow(in, size, out);
    if (codec == ZSTD) {
        size_t packed = packer->compress(packer->matching, out, size, in, size);
        return packed < size ? packed : size;
    }
    split(in, size, packer->planes);
    size_t each = size / WORD, at = WORD * sizeof(uint16_t);
    for (int k = 0; k < WORD; k++) {
        const uint8_t *plane = packer->planes + k * STRIDE;
        size_t packed = is_noise(plane, each) ? each : packer->compress(packer->coding, out + at, each, plane, each);
        if (packed >= each) memcpy(out + at, plane, packed = each);
        memcpy(out + k * sizeof(uint16_t), &(uint16_t){packed}, sizeof(uint16_t));
        at += packed;
    }
    return at < size ? at : size;
}

/* Returns the pages, which are in `out` unless they were not packed, or null if the pack is malformed. */
static const uint8_t *decode(Packer *packer, Head head, const uint8_t *in, uint8_t *out) {
    size_t size = head.count * PAGE, each = size / WORD, at = WORD * sizeof(uint16_t);
    if (head.codec == RAW) return head.size == size ? in : NULL;
    if (head.codec == ZSTD) return packer->decompress(packer->decoding, out, size, in, head.size) == size ? out : NULL;
    if (head.codec == DIFFERENCES) return widen(in, head.size, out, size) ? out : NULL;
    if (head.codec != PLANES || head.size < at) return NULL;
    const uint8_t *planes[WORD];
    for (int k = 0; k < WORD; k++) {
        uint16_t packed;
        memcpy(&packed, in + k * sizeof packed, sizeof packed);
        if (at + packed > head.size) return NULL;
        uint8_t *room = packer->planes + k * STRIDE;
        if (packed != each && packer->decompress(packer->decoding, room, each, in + at, packed) != each) return NULL;
        planes[k] = packed == each ? in + at : room;
        at += packed;
    }
    join(planes, size, out);
    return out;
}

/* Tries each codec on the middle of a run. One must save a tenth, and a dearer one a twentieth more. */
static int choose(Packer *packer, const uint8_t *in, size_t count, uint8_t *scratch, double *share) {
    size_t size = (count < TRIAL_PAGES ? count : TRIAL_PAGES) * PAGE, least = size;
    const uint8_t *sample = in + (count - size / PAGE) / 2 * PAGE;
    int best = RAW;
    for (const int *codec = (const int[]){DIFFERENCES, PLANES, ZSTD, RAW}; *codec != RAW; codec++) {
        size_t packed = encode(packer, *codec, sample, size, scratch);
        if (10 * packed < 9 * size && 20 * packed < 19 * least) best = *codec, least = packed;
    }
    *share = (double)least / size;
    return best;
}

/* Without its digest. Returns its size. `out` needs room for the pages and a UNIT. */
static size_t pack_run(Packer *packer, const uint8_t *in, size_t count, uint8_t *out) {
    size_t size = count * PAGE;
    uint8_t *body = out + sizeof(Head);
    if (!packer->trusted_pages || (packer->codec == RAW && !is_noise(in + WORD - 1, size - WORD)))
        packer->codec = choose(packer, in, count, body, &packer->expected), packer->trusted_pages = TRIAL_EVERY;
    Head head = {.size = encode(packer, packer->codec, in, size, body), .codec = packer->codec, .count = count};
    double surprise = (double)head.size / size - packer->expected;
    size_t spent = count > TRIAL_PAGES && (surprise > 0.1 || surprise < -0.2) ? TRIAL_EVERY * count / MOST_PAGES : count;
    packer->trusted_pages -= spent < packer->trusted_pages ? spent : packer->trusted_pages;
    if (head.size == size) head.codec = RAW, memcpy(body, in, size);
    memcpy(out, &head, sizeof head);
    size_t padding = -(sizeof head + head.size) % UNIT;
    memset(body + head.size, 0, padding);
    return sizeof head + head.size + padding;
}

/* The pages of a pack of up to `size` bytes, if it has over `index` of them. They last until the next call. */
const uint8_t *open_pack(Packer *packer, const uint8_t *in, size_t size, size_t index) {
    Head head;
    memcpy(&head, in, sizeof head);
    if (index >= head.count || head.count > MOST_PAGES || sizeof head + head.size > size) return NULL;
    return decode(packer, head, in + sizeof head, packer->pages);
}

/* The pages of a block that `kept` flags, for the overflow file. Their fingerprints will verify them. */
size_t pack_block(Packer *packer, const uint8_t *block, unsigned kept, uint8_t *out) {
    size_t count = 0;
    for (; kept; kept &= kept - 1) memcpy(packer->pages + count++ * PAGE, block + __builtin_ctz(kept) * PAGE, PAGE);
    return pack_run(packer, packer->pages, count, out);
}

/* The last page is padded with zeros. Returns how many there are. */
static size_t fingerprint_bytes(const void *key, const uint8_t *in, size_t size, Print *prints) {
    uint8_t last[PAGE] __attribute__((aligned(64)));
    size_t whole = size / PAGE, rest = size % PAGE;
    fingerprint(key, in, whole, prints);
    if (!rest) return whole;
    memcpy(last, in + whole * PAGE, rest);
    memset(last + rest, 0, PAGE - rest);
    fingerprint(key, last, 1, prints + whole);
    return whole + 1;
}

/* The fingerprint of the fingerprints of all that follows the digest. It guards against faults, so its key is known. */
static Print digest_of(const void *key, const uint8_t *pack, size_t size) {
    Print prints[MOST_PAGES + 1], digest = {{0}};
    size_t count = fingerprint_bytes(key, pack + sizeof digest, size - sizeof digest, prints);
    fingerprint_bytes(key, (const uint8_t *)prints, count * sizeof *prints, &digest);
    return digest;
}

/* The address of a pack's first page. The fields are as in packs.py. */
static uint64_t address_of(size_t at, size_t size, size_t count) { return at / UNIT << 26 | size / UNIT << 14 | count << 7; }
static size_t offset_in(uint64_t address) { return (address >> 26) * UNIT; }
static size_t size_in(uint64_t address) { return (address >> 14 & 4095) * UNIT; }

/* Pages that a runner holds, with the fingerprints that they had in the job. */
typedef struct { const void *pool, *key; const uint32_t *slots; const Print *prints; } Held;

/* What was packed for the overflow file is sent as it is. Returns its size, and shortens `run` to its pages, or 0. */
static size_t reuse(const Held *held, size_t first, size_t *run, uint8_t *out) {
    Head head;
    size_t count = read_pack(held->pool, held->slots + first, *run, out);
    if (count) memcpy(&head, out, sizeof head);
    if (count && head.count == count && sizeof head + head.size < count * PAGE)
        return *run = count, (sizeof head + head.size + UNIT - 1) / UNIT * UNIT;
    for (count = 1; count < *run && !begins_pack(held->slots[first + count]);) count++;
    return *run = count, 0;
}

/* Packs `count` pages, which are either `in` or `held`, and gives their addresses. A pack ends where `spans` changes,
 * or at `most` pages. Returns the size of all, or 0 if one did not unpack to its pages. */
size_t pack(Packer *packer, const uint8_t *in, const Held *held, const int64_t *spans, size_t count, size_t most,
            uint8_t *out, uint64_t *addresses) {
    size_t at = packer->trusted_pages = 0; /* so that the same pages always give the same packs */
    for (size_t first = 0, run; first < count; first += run) {
        for (run = 1; run < most && first + run < count && spans[first + run] == spans[first];) run++;
        size_t size = held ? reuse(held, first, &run, out + at) : 0;
        if (held && !size && gather(held->pool, packer, held->slots + first, run, packer->gathered)) return 0;
        const uint8_t *pages = held ? packer->gathered : in + first * PAGE;
        if (!size) size = pack_run(packer, pages, run, out + at);
        Print digest = digest_of(packer->digest_key, out + at, size), prints[MOST_PAGES];
        memcpy(out + at, &digest, sizeof digest);
        const uint8_t *again = open_pack(packer, out + at, size, run - 1); /* after the digest, which then has no gap */
        if (!again) return 0;
        if (held) fingerprint(held->key, again, run, prints);
        if (held ? memcmp(prints, held->prints + first, run * sizeof *prints) : memcmp(again, pages, run * PAGE)) return 0;
        for (size_t page = 0; page < run; page++) addresses[first + page] = address_of(at, size, run) + page;
        at += size;
    }
    return at;
}

/* Counts the pages of packs that lie end to end, or returns -1. It gives their addresses too, unless that is null. */
int64_t list_pages(const uint8_t *in, size_t in_size, uint64_t *addresses) {
    size_t at = 0, pages = 0;
    for (Head head; at + sizeof head <= in_size; pages += head.count) {
        memcpy(&head, in + at, sizeof head);
        if (!head.count || head.count > MOST_PAGES || head.size > head.count * PAGE) return -1;
        size_t size = (sizeof head + head.size + UNIT - 1) / UNIT * UNIT;
        for (size_t page = 0; addresses && page < head.count; page++)
            addresses[pages + page] = address_of(at, size, head.count) + page;
        at += size;
    }
    return at == in_size ? (int64_t)pages : -1;
}

/* Copies the digests of the packs at some sorted addresses. With a key, it checks them. Returns their count, or -1. */
int64_t list_digests(const void *key, const uint8_t *in, size_t in_size, const uint64_t *addresses, size_t count,
                     Print *digests) {
    size_t found = 0;
    for (size_t i = 0; i < count; i++) {
        size_t at = offset_in(addresses[i]), size = size_in(addresses[i]);
        if (!size || (i && addresses[i] >> 7 == addresses[i - 1] >> 7)) continue;
        if (at + size > in_size || size > MOST + UNIT) return -1;
        memcpy(digests + found, in + at, sizeof *digests);
        Print digest = key ? digest_of(key, in + at, size) : digests[found];
        if (memcmp(&digest, digests + found++, sizeof digest)) return -1;
        Head head;
        memcpy(&head, in + at, sizeof head);
        if (!head.count || head.count != (addresses[i] >> 7 & 127)) return -1; /* the digest of zeros is zeros */
    }
    return found;
}

/* Adds the bytes that lie in some slots of a copy's file to the sums of their groups. See read_back.py. */
void add_to_sums(const void *key, const uint8_t *in, size_t size, const int64_t *slots, uint64_t *sums, uint8_t *counts) {
    enum { GROUP = 16 };
    for (size_t at = 0; at < size; at += PAGE, slots++) {
        Print print = {{0}};
        fingerprint_bytes(key, in + at, size - at < PAGE ? size - at : PAGE, &print);
        size_t group = *slots / GROUP, place = *slots % GROUP;
        sums[group] = (place ? sums[group] : 0) + print.half[0] * (2 * place + 1);
        counts[group] = place + 1;
    }
}

/* Page i of `pages` gets what lies at `addresses[i]` of `in`. `order` sorts the addresses.
 * Returns 0 if a pack is malformed. */
int unpack(Packer *packer, const uint8_t *in, size_t in_size, const uint64_t *addresses, const int64_t *order,
           size_t wanted, uint8_t *pages) {
    for (size_t first = 0, stop; first < wanted; first = stop) {
        uint64_t address = addresses[order[first]];
        size_t at = offset_in(address), size = size_in(address), count = address >> 7 & 127;
        int is_in_place = 1;
        for (stop = first; stop < wanted && addresses[order[stop]] >> 7 == address >> 7; stop++)
            is_in_place &= (addresses[order[stop]] & 127) == stop - first && order[stop] - order[first] == (int64_t)(stop - first);
        if (at + (size ? size : PAGE) > in_size) return 0;
        const uint8_t *found = in + at;
        if (size) {
            Head head;
            memcpy(&head, found, sizeof head);
            if (head.count != count || count > MOST_PAGES || sizeof head + head.size > size) return 0;
            uint8_t *out = is_in_place && stop - first == count ? pages + order[first] * PAGE : packer->pages;
            if (!(found = decode(packer, head, found + sizeof head, out))) return 0;
        }
        for (size_t i = first; i < stop; i++) {
            size_t index = addresses[order[i]] & 127;
            const uint8_t *from = found + index * PAGE;
            uint8_t *to = pages + order[i] * PAGE;
            if (index >= (size ? count : 1)) return 0;
            if (to != from) memcpy(to, from, PAGE);
        }
    }
    return 1;
}
