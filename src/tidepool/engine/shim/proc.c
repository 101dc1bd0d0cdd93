/* /proc/PID/stat. Reads are too frequent to catch, so a restored process's file is swapped for a corrected copy when it
 * is opened, and again whenever it is read from its start. */
#include <asm/statfs.h>
#include <linux/magic.h>
#include <linux/memfd.h>

#define SEALS (F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE)
#define LINE 1500
enum field { USER = 14, SYSTEM, CHILDREN_USER, CHILDREN_SYSTEM, START = 22 };

static char *put(char *to, const char *text) { return (char *)memcpy(to, text, strlen(text) + 1) + strlen(text); }

static char *put_number(char *to, uint64_t number) {
    for (uint64_t rest = number; to++, rest /= 10;) {}
    char *digit = to;
    for (*to = 0; *--digit = '0' + number % 10, number /= 10;) {}
    return to;
}

static long number_at(const char *text) {
    long number = 0;
    while (*text >= '0' && *text <= '9') number = 10 * number + *text++ - '0';
    return number;
}

static int ends_with(const char *text, const char *end) {
    return strlen(text) >= strlen(end) && is_same(text + strlen(text) - strlen(end), end, strlen(end));
}

static char *field(char *line, enum field wanted) {
    char *at = line + strlen(line);
    while (at > line && *at != ')') at--;
    for (unsigned n = 2; *at && n < wanted;) n += *at++ == ' ';
    return at;
}

static long read_line(const char *path, char *line) {
    long file = SYS(open, path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return file;
    long size = SYS(read, file, line, LINE - 100);
    SYS(close, file);
    line[size < 0 ? 0 : size] = 0;
    return size;
}

long start_of(long id) {
    char *line = allocate(PAGE);
    if (!line) return -ENOMEM;
    put(put_number(put(put_number(put(line, "/proc/"), id), "/task/"), id), "/stat");
    long start = read_line(line, line) > 0 ? number_at(field(line, START)) : -1;
    SYS(munmap, line, PAGE);
    return start;
}

/* Of one that `timer_create` made. The wall clock if it is not listed. */
long clock_of_timer(long timer) {
    long file = SYS(open, "/proc/self/timers", O_RDONLY | O_CLOEXEC), clock = 0, id = -1, used = 0, size;
    char text[256], line[32];
    while ((size = SYS(read, file, text, sizeof text)) > 0)
        for (char *at = text; at < text + size; at++) {
            if (used < COUNT(line) - 1) line[used++] = *at;
            if (*at != '\n') continue;
            line[used] = 0, used = 0;
            if (is_same(line, "ID: ", 4)) id = number_at(line + 4);
            if (id == timer && is_same(line, "ClockID: ", 9)) clock = line[9] == '-' ? -number_at(line + 10) : number_at(line + 9);
        }
    return SYS(close, file), clock;
}

/* `shown` has room for two lines. Returns whether the line is a restored task's, or an error. */
EXPORT long shown_stat_line(const char *path, char *shown) {
    char *line = shown + LINE;
    long slashes = 0, is_restored = 0;
    for (const char *at = path; *at; at++) slashes += *at == '/';
    UNTIL_UNDISTURBED {
        long size = read_line(path, line);
        if (size < 0) return size;
        put(shown, line);
        struct task *task = find_task(number_at(line));
        if (!(is_restored = task && task->start == number_at(field(line, START)))) continue;
        struct spent own = slashes > 3 ? task->thread : task->process;
        struct task *process = find_task(number_at(path + strlen("/proc/")));
        struct spent children = spent_by_children(process ? process : task);
        char *to = field(shown, USER);
        for (enum field n = USER; n < START; n++) {
            char *from = field(line, n);
            int64_t more = n == USER ? own.user : n == SYSTEM ? own.system : n == CHILDREN_USER ? children.user : children.system;
            if (n <= CHILDREN_SYSTEM) to = put_number(to, number_at(from) + more / TICK);
            else while (*from > ' ') *to++ = *from++;
            *to++ = ' ';
        }
        put(put_number(to, task->shown_start), field(line, START + 1) - 1);
    }
    return is_restored;
}

static __attribute__((noinline)) int could_be_stat_file(long file) {
    struct statfs system;
    if (SYS(fstatfs, file, &system)) return 0;
    return system.f_type == PROC_SUPER_MAGIC || (system.f_type == TMPFS_MAGIC && SYS(fcntl, file, F_GET_SEALS) == SEALS);
}

static void swap(long file, const char *path, const char *line) {
    struct rlimit most;
    if (SYS(getrlimit, RLIMIT_FSIZE, &most) || most.rlim_cur < strlen(line)) return; /* or the write would kill it */
    long copy = SYS(memfd_create, path, MFD_CLOEXEC | MFD_ALLOW_SEALING);
    if (copy < 0) return;
    if (SYS(pwrite64, copy, line, strlen(line), 0) >= 0 && !SYS(fcntl, copy, F_ADD_SEALS, SEALS))
        SYS(dup3, copy, file, SYS(fcntl, file, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0);
    SYS(close, copy);
}

/* Returns the error that a read of the real file would give, if the copy's process has ended. */
long correct_if_stat_file(long file) {
    char *page;
    if (!could_be_stat_file(file) || !(page = allocate(PAGE))) return 0;
    long error = 0;
    char *path = page, *line = page + 128;
    put_number(put(line, "/proc/thread-self/fd/"), file);
    SYS(readlink, line, path, 127);
    if (is_same(path, "/memfd:", 7) && ends_with(path, " (deleted)")) path += 7, path[strlen(path) - 10] = 0;
    if (is_same(path, "/proc/", 6) && number_at(path + 6) && ends_with(path, "/stat")) {
        long found = shown_stat_line(path, line);
        if (path != page && (!found || found == -ENOENT || found == -ESRCH)) error = -ESRCH, *line = 0;
        if (found > 0 || error) swap(file, path, line);
    }
    SYS(munmap, page, PAGE);
    return error;
}

static int may_have_opened_stat_file(const struct call *call, long file) {
    return file >= 0 && ends_with((char *)(call->number == __NR_open ? call->a : call->b), "stat");
}

long open_call(const struct call *call) {
    long file = as_asked_and_waiting(call);
    if (may_have_opened_stat_file(call, file)) correct_if_stat_file(file);
    return file;
}
