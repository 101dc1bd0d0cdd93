/* Listings. A folder that the snapshot knew lists the names that it had then, in their order and at their positions.
 * Names that came later follow, at positions that are hashes of them, and so the same on every host. */

#include "../edits/positions.h"

#define FULL (-EINVAL) /* which is what the kernel says if not even one name fits */
#define FAR (1L << 41) /* also in traps.py */

struct listing {
    long folder, room, used, restores, position; /* `position` is of the first name not yet given */
    char *buffer;
    struct dirent *last;
    struct mount *mount;
    struct additions *present; /* all its names, if they cannot be looked up */
};

/* A folder's later names, sorted. They are kept between the calls of one listing. */
struct additions { long size, folder, inode, restores, changed, count, order; char items[]; };
struct status { int64_t device, inode, changed, type; };

static __attribute__((noinline)) long look(long folder, const char *name, struct status *found) {
    struct stat status;
    long error = SYS(newfstatat, folder, name, &status, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH);
    if (!error)
        *found = (struct status){status.st_dev, status.st_ino, status.st_ctime * BILLION + status.st_ctime_nsec,
                                 status.st_mode >> 12};
    return error;
}

static int64_t later_position(const char *name) { return (hash_name(0, name) >> 17 | 1L << 46) << 16 | MARK; }

/* The least position that it stands for. */
static int64_t widened(int64_t position, const struct entry *folder) {
    if (position >> 31 != 1 || position == folder->end) return position;
    for (long i = 0, restores = TABLE->restores; i < folder->count && restores == TABLE->restores; i++)
        if (ROW(entry, entries, folder->first + i)->position == position) return position;
    if (position == NARROW_END) return END;
    return position >= NARROW_LATER ? (position - NARROW) << 32 | MARK : (position - NARROW) << 33;
}

/* Takes back the last names if a narrow position cannot tell them from the next. */
static long end_narrowly(struct listing *to, int64_t position, int is_done) {
    long used = is_done ? to->used : 0, next = NARROW_END;
    for (long at = 0; !is_done && at < to->used;) {
        struct dirent *item = (void *)(to->buffer + at);
        at += item->length;
        if (narrowed(item->next) > narrowed(position)) used = at, next = narrowed(item->next);
        position = item->next;
    }
    if (!used && !is_done) return FULL;
    return (next = SYS(lseek, to->folder, next, 0)) < 0 ? next : used;
}

long seek_far(const struct call *call) {
    struct status now;
    long result = as_asked(call);
    if (result != -EINVAL || call->b < 0 || look(call->a, "", &now) || now.type != 4) return result;
    return SYS(lseek, call->a, narrowed(call->b), 0) < 0 ? result : call->b;
}

static long look_in_listing(struct listing *to, const char *name, struct status *found);

static long give(struct listing *to, const char *name, long length, int64_t inode, int type, int is_sure) {
    struct status now;
    long size = (offsetof(struct dirent, name) + length + 8) & ~7, error;
    if (!is_sure) {
        if ((error = look(to->folder, name, &now)) && error != -ENOENT) error = look_in_listing(to, name, &now);
        if (error == -ENOENT) return 0;
        if (!error && now.device == to->mount->device) inode = shown_inode(to->mount, now.inode), type = now.type;
    }
    if (to->last) to->last->next = to->position;
    if (to->used + size > to->room) return FULL;
    struct dirent *item = to->last = (void *)(to->buffer + to->used);
    item->inode = inode, item->length = size, item->type = type;
    memcpy(item->name, name, length);
    item->name[length] = 0;
    to->used += size;
    return 0;
}

/* The index of the name at a position or, if that was removed before the snapshot, of the one that followed it. */
static long index_at(const struct listing *to, const struct entry *folder) {
    long nearest = folder->count;
    uint64_t least = END;
    for (long i = 0; i < folder->count && to->restores == TABLE->restores; i++) {
        int64_t position = ROW(entry, entries, folder->first + i)->position;
        uint64_t distance = folder->descends ? to->position - position : position - to->position;
        if (!distance) return i;
        if (distance < least && !(folder->descends && position <= 2)) least = distance, nearest = i;
    }
    return is_later(to->position) ? folder->count : nearest;
}

static struct dirent *addition(struct additions *all, long index) {
    return (void *)(all->items + ((long *)(all->items + all->order))[index]);
}

static void sort(struct additions *all) { /* Shell's, which needs no stack */
    long *order = (long *)(all->items + all->order);
    for (long gap = all->count; gap > 1;) {
        gap = gap < 5 ? 1 : gap * 5 / 11;
        for (long i = gap; i < all->count; i++)
            for (long j = i; j >= gap && addition(all, j - gap)->next > addition(all, j)->next; j -= gap) {
                long moved = order[j];
                order[j] = order[j - gap], order[j - gap] = moved;
            }
    }
}

static void release(struct additions *all) {
    if (all) SYS(munmap, all, all->size);
}

/* Returns an error or the additions, each with its own position in `next`. */
static __attribute__((noinline)) long read_additions(long file, const struct entry *folder) {
    const long batch = 32768;
    struct additions *all = allocate(4 * batch);
    if (!all) return -ENOMEM;
    all->size = 4 * batch;
    long got = SYS(lseek, file, 0, 0);
    while (got >= 0 && (got = SYS(getdents64, file, all->items + all->order, batch)) > 0) {
        for (char *at = all->items + all->order, *end = at + got; at < end;) {
            struct dirent *item = (void *)at;
            long length = item->length;
            at += length;
            if (has_name(folder->first, folder->count, item->name)) continue;
            item->next = later_position(item->name);
            memcpy(all->items + all->order, item, length);
            all->order += length, all->count++;
        }
        if (all->order + 8 * all->count + 2 * batch < all->size) continue;
        if ((got = SYS(mremap, all, all->size, 2 * all->size, MREMAP_MAYMOVE)) > 0) all = (void *)got, all->size *= 2;
    }
    if (got < 0) return release(all), got;
    for (long i = 0, at = 0; i < all->count; at += addition(all, i++)->length) ((long *)(all->items + all->order))[i] = at;
    sort(all);
    return (long)all;
}

static long first_from(struct additions *all, int64_t position) {
    long index = 0;
    for (long above = all->count; index < above;) {
        long middle = (index + above) / 2;
        if (addition(all, middle)->next < position) index = middle + 1;
        else above = middle;
    }
    return index;
}

/* For a folder that may be read, but not searched. */
static long look_in_listing(struct listing *to, const char *name, struct status *found) {
    static const struct entry empty;
    long all = to->present ? (long)to->present : read_additions(to->folder, &empty);
    if (all < 0) return all;
    to->present = (void *)all;
    for (long index = first_from(to->present, later_position(name)); index < to->present->count; index++) {
        struct dirent *item = addition(to->present, index);
        if (item->next != later_position(name)) break;
        *found = (struct status){to->mount->device, item->inode, 0, item->type};
        if (is_same(item->name, name, strlen(name) + 1)) return 0;
    }
    return -ENOENT;
}

static long give_additions(struct listing *to, const struct entry *folder, int64_t changed) {
    struct additions **kept = &STATE->additions[to->folder % COUNT(STATE->additions)];
    struct additions *all = __atomic_exchange_n(kept, NULL, __ATOMIC_ACQ_REL);
    if (!all || !to->position || all->folder != to->folder || all->inode != folder->inode || all->restores != to->restores) {
        release(all);
        long result = read_additions(to->folder, folder);
        if (result < 0) return result;
        all = (void *)result;
        all->folder = to->folder, all->inode = folder->inode, all->restores = to->restores, all->changed = changed;
    }
    for (long index = first_from(all, to->position); index < all->count; index++) {
        struct dirent *item = addition(all, index);
        to->position = item->next;
        if (give(to, item->name, strlen(item->name), shown_inode(to->mount, item->inode), item->type, all->changed == changed))
            return release(__atomic_exchange_n(kept, all, __ATOMIC_ACQ_REL)), FULL;
    }
    return release(all), 0;
}

static long give_all(struct listing *to, const struct entry *folder, int64_t changed) {
    if (to->position == END || to->position == folder->end) return 0;
    int is_unchanged = folder->is_whole && changed == folder->changed;
    long index = index_at(to, folder), resumed = index == folder->count && is_later(to->position) ? to->position : 0;
    for (; index < folder->count && to->restores == TABLE->restores; index++) {
        struct entry *entry = ROW(entry, entries, folder->first + index);
        to->position = entry->position;
        const char *name = in_table(entry->name);
        int is_wire = !entry->inode && !(entry->name_length <= 2 && is_same(name, "..", entry->name_length)); /* a look trips it */
        if (give(to, name, entry->name_length, entry->listed_inode, entry->type, is_unchanged || is_wire)) return FULL;
    }
    to->position = resumed;
    return is_unchanged ? 0 : give_additions(to, folder, changed);
}

static long list_known(struct listing *to, const struct entry *folder, int64_t changed) {
    long start = to->position, first = to->position = widened(start, folder), error = give_all(to, folder, changed);
    release(to->present);
    if (error && !(error == FULL && to->used)) return SYS(lseek, to->folder, start, 0), error;
    if (!error) to->position = folder->end;
    if (to->last) to->last->next = to->position;
    if (SYS(lseek, to->folder, to->position, 0) >= 0) return to->used;
    long used = end_narrowly(to, first, !error);
    if (used < 0) SYS(lseek, to->folder, start, 0);
    return used;
}

static long list_new(struct listing *to) {
    long size = SYS(getdents64, to->folder, to->buffer, to->room);
    for (long at = 0; to->mount && at < size; at += to->last->length) {
        to->last = (void *)(to->buffer + at);
        to->last->inode = shown_inode(to->mount, to->last->inode);
    }
    return size;
}

long list_folder(long file, char *buffer, long room) {
    long position = SYS(lseek, file, 0, 1);
    for (;; SYS(lseek, file, position, 0)) {
        struct listing to = {(unsigned)file, room, 0, TABLE->restores, position, buffer};
        struct status now;
        if (position < 0 || look(file, "", &now) || now.type != 4) return SYS(getdents64, file, buffer, room);
        struct entry *folder = find_file(now.device, now.inode);
        to.mount = find_mount(now.device, file, "", AT_EMPTY_PATH);
        long result = folder && folder->count && to.mount ? list_known(&to, folder, now.changed) : list_new(&to);
        BARRIER();
        if (to.restores == TABLE->restores) return result;
    }
}

/* Its records are as long, with the type at their end. */
long list_folder_in_old_format(long file, char *buffer, long room) {
    long size = list_folder(file, buffer, room);
    for (long at = 0; at < size;) {
        struct dirent *item = (void *)(buffer + at);
        uint8_t type = item->type;
        memcpy(&item->type, item->name, strlen(item->name) + 1);
        buffer[(at += item->length) - 1] = type;
    }
    return size;
}
