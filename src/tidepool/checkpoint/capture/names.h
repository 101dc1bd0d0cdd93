/* A block's BLAKE3 hash, by way of a *part* for each of its pages.
 *
 * BLAKE3 is a tree over chunks of 1 KiB, and a page's part is the node above its four. So a block in which one
 * page has changed is named again from that page and the other fifteen parts. The library gives out no inner
 * node, which is why this exists; the tests hold it to the library. See journal/hashing-changed-pages.md. */

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "words are read as they lie");

typedef struct { uint32_t words[8]; } Part;
typedef struct { const void *input; Part *output; uint32_t counter, flags; } Node;

enum { CHUNK = 1024, CHUNKS = PAGE / CHUNK, CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8 };
enum { ALONE = 16 }; /* the place of a block's only page, whose part is the block's hash */
static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A,
                               0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const uint8_t PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

#define UNROLLED _Pragma("GCC unroll 16")
#ifdef __clang__
#define SHUFFLED(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLED(a, b, ...) __builtin_shuffle(a, b, (Words){__VA_ARGS__})
#endif
#define ZIP_2(at) at, at + LANES, at + 1, at + 1 + LANES
#define ZIP_4(at) ZIP_2(at), ZIP_2(at + 2)

#define LANES 4
#define TARGET
#define NAMED(name) name##_plain
#define ZIPPED ZIP_2
#include "lanes.h"

#ifdef __x86_64__
#define LANES 8
#define TARGET __attribute__((target("avx2")))
#define NAMED(name) name##_avx2
#include "lanes.h"

#define LANES 16
#define TARGET __attribute__((target("avx512f")))
#define NAMED(name) name##_avx512
#define ZIPPED(at) ZIP_4(at), ZIP_4(at + 4)
#include "lanes.h"
#endif

static void (*compress)(const Node *, size_t, int) = compress_plain;

/* Of up to PAGES pages, each with its place among the pages of its block that are not zeros. */
static void hash_some(const char *pages, const uint8_t *places, size_t count, Part *const *parts) {
    Part inner[PAGES * CHUNKS];
    Node nodes[PAGES * CHUNKS];
    for (size_t i = 0; i < count * CHUNKS; i++)
        nodes[i] = (Node){pages + i * CHUNK, inner + i, places[i / CHUNKS] % ALONE * CHUNKS + i % CHUNKS, 0};
    compress(nodes, count * CHUNKS, CHUNK / 64);
    for (size_t i = 0; i < count * 2; i++) nodes[i] = (Node){inner + 2 * i, inner + i, 0, PARENT};
    compress(nodes, count * 2, 1);
    for (size_t i = 0; i < count; i++)
        nodes[i] = (Node){inner + 2 * i, parts[i], 0, places[i] == ALONE ? PARENT | ROOT : PARENT};
    compress(nodes, count, 1);
}

static uint8_t place_of(unsigned present, int page) {
    return present & (present - 1) ? __builtin_popcount(present & ((1u << page) - 1)) : ALONE;
}

/* `pages` are those that `given` flags, block after block. Their parts go to those places of `parts`. */
void hash_pages(const char *pages, const uint16_t *present, const uint16_t *given, size_t blocks, Part (*parts)[PAGES]) {
    uint8_t places[PAGES];
    Part *outputs[PAGES];
    size_t count = 0;
    for (size_t block = 0; block < blocks; block++)
        for (unsigned left = given[block]; left; left &= left - 1) {
            places[count] = place_of(present[block], __builtin_ctz(left));
            outputs[count] = parts[block] + __builtin_ctz(left);
            if (++count == PAGES) hash_some(pages, places, count, outputs), pages += BLOCK, count = 0;
        }
    hash_some(pages, places, count, outputs);
}

/* Each block's hash, from the parts of the pages that `present` flags. */
void join_parts(const Part (*parts)[PAGES], const uint16_t *present, size_t blocks, Part *hashes) {
    enum { AT_ONCE = 16 };
    for (size_t first = 0; first < blocks; first += AT_ONCE) {
        size_t some = blocks - first < AT_ONCE ? blocks - first : AT_ONCE;
        Part level[AT_ONCE][PAGES];
        int counts[AT_ONCE] = {0};
        for (size_t block = 0; block < some; block++) {
            level[block][0] = (Part){0};
            for (unsigned left = present[first + block]; left; left &= left - 1)
                level[block][counts[block]++] = parts[first + block][__builtin_ctz(left)];
        }
        for (int width = PAGES; width > 1; width /= 2) {
            Node nodes[AT_ONCE * PAGES / 2];
            size_t count = 0;
            for (size_t block = 0; block < some; block++)
                for (int i = 0; i < counts[block] / 2; i++)
                    nodes[count++] = (Node){level[block] + 2 * i, level[block] + i, 0, counts[block] == 2 ? PARENT | ROOT : PARENT};
            compress(nodes, count, 1);
            for (size_t block = 0; block < some; block++) {
                if (counts[block] % 2) level[block][counts[block] / 2] = level[block][counts[block] - 1];
                counts[block] -= counts[block] / 2;
            }
        }
        for (size_t block = 0; block < some; block++) hashes[first + block] = level[block][0];
    }
}
