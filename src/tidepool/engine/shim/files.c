/* The stat calls. A file keeps its numbers for good, and its times and sizes until it changes. */
#include <linux/stat.h>

static int is_folder(long mode) { return (mode & 0170000) == 0040000; }
static int64_t nanoseconds(struct statx_timestamp time) { /* negative outside 1970 to 2242 */
    return time.tv_sec >> 33 ? -1 : time.tv_sec * BILLION + time.tv_nsec;
}
static struct statx_timestamp timestamp(int64_t time) {
    return (struct statx_timestamp){.tv_sec = time / BILLION, .tv_nsec = time % BILLION};
}
static int64_t device_of(const struct statx *status) {
    int64_t minor = status->stx_dev_minor;
    return (minor & 0xff) | status->stx_dev_major << 8 | (minor & ~0xff) << 12;
}

static __attribute__((noinline)) void show_new_file(const struct call *call, struct stat *status) {
    long folder = AT_FDCWD, path = call->a, flags = call->number == __NR_lstat ? AT_SYMLINK_NOFOLLOW : 0;
    if (call->number == __NR_newfstatat) folder = call->a, path = call->b, flags = call->d;
    if (call->number == __NR_fstat) folder = call->a, path = (long)"", flags = AT_EMPTY_PATH;
    struct mount *mount = find_mount(status->st_dev, folder, (char *)path, flags);
    if (mount) status->st_ino = new_inode(mount, status->st_ino), status->st_dev = mount->shown_device;
}

long stat_call(const struct call *call) {
    struct stat *status = (void *)(call->number == __NR_newfstatat ? call->c : call->b);
    UNTIL_UNDISTURBED {
        /* Not by `as_asked`: each return after a system call is mispredicted. */
        long error = sys6(call->number, call->a, call->b, call->c, call->d, 0, 0);
        if (error) return error;
        struct entry *entry = find_file(status->st_dev, status->st_ino);
        if (entry) {
            struct identity *shown = &entry->shown;
            status->st_dev = shown->device, status->st_ino = shown->inode, status->st_blksize = shown->block_size;
            if ((int64_t)(status->st_ctime * BILLION + status->st_ctime_nsec) == entry->changed) {
                status->st_ctime = shown->changed / BILLION, status->st_ctime_nsec = shown->changed % BILLION;
                if (shown->modified >= 0)
                    status->st_mtime = shown->modified / BILLION, status->st_mtime_nsec = shown->modified % BILLION;
                status->st_blocks = shown->blocks;
                if (is_folder(status->st_mode)) status->st_size = shown->size, status->st_nlink = shown->links;
            }
        } else {
            show_new_file(call, status);
        }
        BARRIER();
    }
    return 0;
}

static void show_mount_id(struct statx *status) {
    for (long i = 0; status->stx_mask & STATX_MNT_ID && i < TABLE->mount_count; i++) {
        struct mount *mount = ROW(mount, mounts, i);
        if (mount->id != (int64_t)status->stx_mnt_id) continue;
        status->stx_mnt_id = mount->shown_id;
        return;
    }
}

long shown_statx(long folder, const char *path, long flags, long mask, struct statx *status) {
    UNTIL_UNDISTURBED {
        long error = SYS(statx, folder, path, flags, mask | STATX_INO | STATX_CTIME, status);
        if (error) return error;
        int64_t device = device_of(status);
        struct entry *entry = find_file(device, status->stx_ino);
        struct mount *mount;
        if (entry) {
            struct identity *shown = &entry->shown;
            device = shown->device, status->stx_ino = shown->inode, status->stx_blksize = shown->block_size;
            if (shown->born && status->stx_mask & STATX_BTIME && nanoseconds(status->stx_btime) == entry->born)
                status->stx_btime = timestamp(shown->born);
            if (nanoseconds(status->stx_ctime) == entry->changed) {
                status->stx_ctime = timestamp(shown->changed), status->stx_blocks = shown->blocks;
                if (shown->modified >= 0) status->stx_mtime = timestamp(shown->modified);
                if (is_folder(status->stx_mode)) status->stx_size = shown->size, status->stx_nlink = shown->links;
            }
        } else if ((mount = find_mount(device, folder, path, flags))) {
            device = mount->shown_device, status->stx_ino = new_inode(mount, status->stx_ino);
        }
        status->stx_dev_major = device >> 8 & 0xfff, status->stx_dev_minor = (device & 0xff) | (device >> 12 & ~0xff);
        show_mount_id(status);
        BARRIER();
    }
    return 0;
}

/* The rest is for process 1, which records for a snapshot what the job would see. Also in layout.py. */
struct record {
    uint64_t key, folder;
    int64_t position, next, listed_inode;
    struct identity identity;
    uint32_t mount;
    uint8_t type, name_length, is_later, unused;
};

EXPORT long describe(long folder, const char *path, long flags, struct record *record) {
    struct statx status;
    long error = shown_statx(folder, path, flags, STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID, &status);
    if (error) return error;
    record->identity = (struct identity){device_of(&status), status.stx_ino, nanoseconds(status.stx_ctime),
        nanoseconds(status.stx_btime), status.stx_size, nanoseconds(status.stx_mtime), status.stx_blocks,
        status.stx_nlink, status.stx_blksize};
    record->mount = status.stx_mnt_id;
    record->type = status.stx_mode >> 12;
    return 0;
}

/* For a file that has no name left, on the mount of this path. */
EXPORT int64_t inode_shown_for(const char *path, int64_t device, int64_t inode) {
    struct mount *mount = find_mount(device, AT_FDCWD, path, 0);
    return mount ? shown_inode(mount, inode) : inode;
}

/* `keys` begins with their count, and is then sorted. */
static int is_among(uint64_t key, const uint64_t *keys) {
    for (uint64_t low = 1, high = keys[0] + 1, middle; low < high;) {
        if (keys[middle = (low + high) / 2] == key) return 1;
        if (keys[middle] < key) low = middle + 1;
        else high = middle;
    }
    return 0;
}

/* Describes the next of a folder's entries, at most 2048, and returns how many. `names` gets those of its folders,
 * or of all, each followed by a slash. It does not look at `wires`. */
EXPORT long describe_entries(long folder, uint64_t key, struct record *records, char *names, long names_all, long position,
                             const uint64_t *wires) {
    char listing[2048 * 24] __attribute__((aligned(8)));
    long size = list_folder(folder, listing, sizeof listing), count = 0;
    for (struct dirent *item = (void *)listing; (char *)item < listing + size; item = (void *)item + item->length) {
        struct record *record = &records[count++];
        long length = strlen(item->name), is_dots = length <= 2 && is_same(item->name, "..", length), error;
        *record = (struct record){hash_name(key, item->name), key, position, item->next, item->inode,
                                  .type = item->type, .name_length = length};
        record->is_later = is_later(position) && position == later_position(item->name);
        long is_passed = is_dots || is_among(record->key, wires);
        if (!is_passed && (error = describe(folder, item->name, AT_SYMLINK_NOFOLLOW, record))) return error;
        if (names_all || (record->type == 4 && !is_passed))
            memcpy(names, item->name, length), names += length, *names++ = '/';
        position = item->next;
    }
    *names = 0;
    return size < 0 ? size : count;
}

/* Where their positions give the order, records do not name the next, so that a new name changes no other record. */
EXPORT void drop_needless_links(struct record *records, long count) {
    for (struct record *a = records, *b = a + 1; b < records + count; a++, b++)
        if (a->is_later == b->is_later ? a->position > b->position : a->is_later) return;
    for (long i = 0; i + 1 < count; i++) records[i].next = 0;
}
