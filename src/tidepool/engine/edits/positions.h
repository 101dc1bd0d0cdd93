/* Positions in a folder's listing, for the shim and the engine. See shim/folders.c. */
#define END INT64_MAX
#define MARK 0x7d1e /* the low bits of a later name's position */
#define NARROW (1L << 31)
#define NARROW_LATER (3L << 30)
#define NARROW_END 0xffffffffL

static int is_later(int64_t position) { return (position & 0xffff) == MARK && position >> 62; }

/* Some file systems refuse a wide position. The kernel then keeps its first 30 bits, which mean the same on every host. */
static int64_t narrowed(int64_t position) {
    if (position == END) return NARROW_END;
    int64_t narrow = is_later(position) ? NARROW_LATER | position >> 32 : NARROW | position >> 33;
    return narrow - (narrow == NARROW_END);
}
