/* BLAKE3's compression function, on LANES inputs at once. names.h includes it once for each width of vector. */

#define Words NAMED(Words)
typedef uint32_t Words __attribute__((vector_size(4 * LANES)));

TARGET static inline Words NAMED(rotated)(Words x, int bits) {
#if LANES == 8 && !defined(__clang__) /* AVX2 has no rotation, and GCC does not see that bytes can be moved */
    typedef uint8_t Bytes __attribute__((vector_size(4 * LANES)));
    Words order = (Words){0, 1, 2, 3, 4, 5, 6, 7} * 0x04040404 + (bits == 16 ? 0x01000302 : 0x00030201);
    if (bits % 8 == 0) return (Words)__builtin_shuffle((Bytes)x, (Bytes)order);
#endif
    return x >> bits | x << (32 - bits);
}

/* From a vector for each lane, to one for each word. */
TARGET static inline void NAMED(transpose)(Words *rows) {
#if LANES == 8 /* AVX2 moves words quickly only within each half of a vector */
    Words pairs[8], quads[8];
    UNROLLED for (int i = 0; i < 8; i += 2) {
        pairs[i] = SHUFFLED(rows[i], rows[i + 1], 0, 8, 1, 9, 4, 12, 5, 13);
        pairs[i + 1] = SHUFFLED(rows[i], rows[i + 1], 2, 10, 3, 11, 6, 14, 7, 15);
    }
    UNROLLED for (int i = 0; i < 8; i += 2) {
        int from = i / 4 * 4 + i / 2 % 2;
        quads[i] = SHUFFLED(pairs[from], pairs[from + 2], 0, 1, 8, 9, 4, 5, 12, 13);
        quads[i + 1] = SHUFFLED(pairs[from], pairs[from + 2], 2, 3, 10, 11, 6, 7, 14, 15);
    }
    UNROLLED for (int i = 0; i < 4; i++) {
        rows[i] = SHUFFLED(quads[i], quads[i + 4], 0, 1, 2, 3, 8, 9, 10, 11);
        rows[i + 4] = SHUFFLED(quads[i], quads[i + 4], 4, 5, 6, 7, 12, 13, 14, 15);
    }
#else
    UNROLLED for (int step = 1; step < LANES; step *= 2) {
        Words next[LANES];
        UNROLLED for (int i = 0; i < LANES / 2; i++) {
            next[2 * i] = SHUFFLED(rows[i], rows[i + LANES / 2], ZIPPED(0));
            next[2 * i + 1] = SHUFFLED(rows[i], rows[i + LANES / 2], ZIPPED(LANES / 2));
        }
        UNROLLED for (int i = 0; i < LANES; i++) rows[i] = next[i];
    }
#endif
}

/* Each node is a chunk of sixteen blocks, or a parent of one. A parent's output may overwrite its input. */
TARGET static void NAMED(compress)(const Node *nodes, size_t count, int blocks) {
    for (; count; nodes += LANES, count -= count < LANES ? count : LANES) {
        Words h[8], counters, flags;
        const char *inputs[LANES];
        for (size_t lane = 0; lane < LANES; lane++) {
            const Node *node = nodes + (lane < count ? lane : 0);
            inputs[lane] = node->input, counters[lane] = node->counter, flags[lane] = node->flags;
        }
        UNROLLED for (int i = 0; i < 8; i++) h[i] = (Words){0} + IV[i];
        for (int block = 0; block < blocks; block++) {
            Words m[16], v[16];
            UNROLLED for (int i = 0; i < 16; i++)
                memcpy(m + i, inputs[i % LANES] + 64 * block + i / LANES * sizeof *m, sizeof *m);
            UNROLLED for (int i = 0; i < LANES; i++) __builtin_prefetch(inputs[i] + 64 * block + 192);
            UNROLLED for (int i = 0; i < 16; i += LANES) NAMED(transpose)(m + i);
            UNROLLED for (int i = 0; i < 12; i++) v[i] = i < 8 ? h[i] : (Words){0} + IV[i - 8];
            v[12] = counters, v[13] = (Words){0}, v[14] = (Words){0} + 64, v[15] = flags;
            if (blocks > 1) v[15] |= (block == 0 ? CHUNK_START : 0) | (block == blocks - 1 ? CHUNK_END : 0);
            UNROLLED for (int round = 0; round < 7; round++) {
                UNROLLED for (int half = 0; half < 4; half++) { /* columns and then diagonals, each in two */
                    UNROLLED for (int a = 0; a < 4; a++) {
                        int slant = half / 2, late = half % 2;
                        int b = 4 + (a + slant) % 4, c = 8 + (a + 2 * slant) % 4, d = 12 + (a + 3 * slant) % 4;
                        v[a] = v[a] + m[8 * slant + 2 * a + late] + v[b];
                        v[d] = NAMED(rotated)(v[d] ^ v[a], late ? 8 : 16);
                        v[c] += v[d];
                        v[b] = NAMED(rotated)(v[b] ^ v[c], late ? 7 : 12);
                    }
                }
                Words next[16];
                UNROLLED for (int i = 0; i < 16; i++) next[i] = m[PERMUTATION[i]];
                UNROLLED for (int i = 0; i < 16; i++) m[i] = next[i];
            }
            UNROLLED for (int i = 0; i < 8; i++) h[i] = v[i] ^ v[i + 8];
        }
        for (size_t lane = 0; lane < LANES && lane < count; lane++)
            UNROLLED for (int i = 0; i < 8; i++) nodes[lane].output->words[i] = h[i][lane];
    }
}

#undef Words
#undef LANES
#undef TARGET
#undef NAMED
#undef ZIPPED
