/* Finds files in the table that process 1 made at the restore. */
#include <linux/resource.h>
#include <linux/stat.h>

enum index { BY_REAL, BY_SHOWN, BY_NAME };

static long open_table(const char *path) {
    struct { uint64_t soft, hard; } limit;
    long file = SYS(open, path, O_RDONLY | O_CLOEXEC);
    if (file != -EMFILE || SYS(getrlimit, RLIMIT_NOFILE, &limit)) return file;
    SYS(setrlimit, RLIMIT_NOFILE, ((uint64_t[]){limit.hard, limit.hard}));
    file = SYS(open, path, O_RDONLY | O_CLOEXEC);
    SYS(setrlimit, RLIMIT_NOFILE, &limit);
    return file;
}

static long map_table(const char *path) {
    for (;;) {
        const int restores = __atomic_load_n(&STATE->restores, __ATOMIC_ACQUIRE);
        long file = open_table(path), size = 0;
        if (file < 0) return file;
        SYS(pread64, file, &size, sizeof size, offsetof(struct table, size));
        long at = SYS(mmap, TABLE, size + PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, file);
        SYS(close, file);
        if (restores == STATE->restores) return at < 0 ? at : 0; /* or it brought the old file along */
    }
}

/* For process 1, which has the shim as a library. */
EXPORT long own_place(void) { return CODE; }

EXPORT long set_up(const char *table) {
    long at = SYS(mmap, STATE, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1);
    return at < 0 ? at : map_table(table);
}

EXPORT uint64_t hash_name(uint64_t seed, const char *name) {
    for (seed = mix(seed + 1); *name; name++) seed = mix(seed + (uint8_t)*name);
    return seed;
}

static uint64_t hash_file(int64_t device, int64_t inode) { return mix(inode + (device << 44)); }

static uint64_t slot(enum index index, uint64_t hash) {
    return TABLE->slots + 4 * (index * TABLE->slot_count + (hash & (TABLE->slot_count - 1)));
}

#define PROBE(index, start) for (uint64_t hash = start, n; (n = *(uint32_t *)in_table(slot(index, hash))); hash++)

/* A Bloom filter of both kinds of number, near the table's start. Each other part that a new program reads costs it a fault. */
static inline uint64_t sieve_word(uint64_t hash) { return TABLE->sieve + 8 * (hash >> 32 & (TABLE->sieve_count - 1)); }
static inline uint64_t sieve_bits(uint64_t hash) { return 1UL << (hash & 63) | 1UL << (hash >> 6 & 63) | 1UL << (hash >> 12 & 63); }
static inline int is_absent(uint64_t hash) { return !!(sieve_bits(hash) & ~*(uint64_t *)in_table(sieve_word(hash))); }

static __attribute__((flatten, noinline)) struct entry *find_file(int64_t device, int64_t inode) {
    if (is_absent(hash_file(device, inode))) return NULL;
    PROBE(BY_REAL, hash_file(device, inode)) {
        struct entry *entry = ROW(entry, entries, n - 1);
        if (entry->inode == inode && entry->device == device) return entry;
    }
    return NULL;
}

static int is_taken(int64_t device, int64_t inode) {
    if (is_absent(hash_file(device, inode))) return 0;
    PROBE(BY_SHOWN, hash_file(device, inode)) {
        struct entry *entry = ROW(entry, entries, n - 1);
        if (entry->shown.inode == inode && entry->shown.device == device) return 1;
    }
    return 0;
}

int has_name(uint32_t first, uint32_t count, const char *name) {
    PROBE(BY_NAME, hash_name(first, name)) {
        struct entry *entry = ROW(entry, entries, n - 1);
        if (n - 1 - first < count && is_same(name, in_table(entry->name), entry->name_length + 1)) return 1;
    }
    return 0;
}

static void insert(char *table, enum index index, uint64_t hash, uint32_t number) {
    if (index != BY_NAME) *(uint64_t *)(table + sieve_word(hash)) |= sieve_bits(hash);
    while (*(uint32_t *)(table + slot(index, hash))) hash++;
    *(uint32_t *)(table + slot(index, hash)) = number + 1;
    BARRIER();
}

/* For process 1, which passes a mapping of the table that it can write. A file's first entry counts. */
EXPORT void fill_indexes(char *table, long count) {
    for (long n = 0; n < count; n++) {
        struct entry *entry = ROW(entry, entries, n);
        struct identity *shown = &entry->shown;
        if (entry->inode && !find_file(entry->device, entry->inode))
            insert(table, BY_REAL, hash_file(entry->device, entry->inode), n);
        if (shown->inode && !is_taken(shown->device, shown->inode))
            insert(table, BY_SHOWN, hash_file(shown->device, shown->inode), n);
        /* A folder that is in use has several entries, and the index has room for its names only once. */
        if (entry->count && has_name(entry->first, entry->count, in_table(ROW(entry, entries, entry->first)->name))) continue;
        for (long i = entry->first; i < entry->first + entry->count; i++)
            insert(table, BY_NAME, hash_name(entry->first, in_table(ROW(entry, entries, i)->name)), i);
    }
}

static __attribute__((noinline)) int64_t mount_id(long folder, const char *path, long flags) {
    struct statx status;
    return SYS(statx, folder, path, flags, STATX_MNT_ID, &status) ? -1 : (int64_t)status.stx_mnt_id;
}

/* The file is asked for its mount only where one device here stands for several of the first host's. */
static struct mount *find_mount(int64_t device, long folder, const char *path, long flags) {
    for (long i = 0; i < TABLE->device_count; i++) {
        struct mount *mount = ROW(mount, devices, i);
        if (mount->device != device) continue;
        /* The others of that device follow it. */
        for (int64_t id = 0; ++i < TABLE->device_count && ROW(mount, devices, i)->device == device;)
            if (ROW(mount, devices, i)->id == (id = id ?: mount_id(folder, path, flags))) return ROW(mount, devices, i);
        return mount;
    }
    return NULL;
}

/* A file that the snapshot did not know shows its own number, unless one that it knew has that. */
static int64_t new_inode(const struct mount *mount, int64_t inode) {
    for (inode += mount->inode_offset; is_taken(mount->shown_device, inode);) inode += 1L << 40;
    return inode;
}

int64_t shown_inode(const struct mount *mount, int64_t inode) {
    struct entry *entry = find_file(mount->device, inode);
    return entry ? entry->shown.inode : new_inode(mount, inode);
}
