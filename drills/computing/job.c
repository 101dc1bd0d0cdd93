/* A job that computes: job STYLE STATE_MIB WORKING_MIB CHANGE_SECONDS SAVE_SECONDS START_SECONDS [USEFUL_SECONDS]
 *
 * It works in steps of 10 ms, rewrites random pages of its working set, and looks for TIDEPOOL_DUE after each.
 *   mapped  Its state is a mapped file, so it exits with 85 at once.
 *   dumps   It works for SAVE_SECONDS, writes its memory to a new file, and exits with 85.
 *   plain   It has no checkpoint code. As it cannot tell a restore, it checks its state once VERIFY_AT has passed.
 * It works for START_SECONDS before it loads its state.
 * `useful` counts the steps' user time alone, so faults and the kernel's work on its pages count as lost.
 * A restored job checks every byte of its state. It ends after USEFUL_SECONDS, or never.
 *
 * job watch COMMAND... runs another program, and reports that program's user time in the same way.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES_A_MIB = 256 };
static const double STEP = 0.01, REPORT_EVERY = 5;

struct header {
    uint64_t random, sum_of_seeds;
    long epoch;
    double useful, due_at;
};

static struct header *header;
static uint64_t (*pages)[WORDS];
static size_t page_count, size;
static volatile double sink;

static void need(int done, const char *what) {
    if (!done) perror(what), exit(1);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static double user_time(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_utime.tv_sec + usage.ru_utime.tv_usec / 1e6;
}

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static uint64_t draw(void) { return mix(++header->random); }

static void fill(uint64_t *page, size_t index, uint64_t seed) {
    page[0] = seed;
    for (size_t word = 1; word < WORDS; word++) page[word] = mix(seed + index + (word << 40));
}

static void rewrite(size_t index) {
    uint64_t seed = draw();
    header->sum_of_seeds += seed - pages[index][0];
    fill(pages[index], index, seed);
}

static void verify(void) {
    uint64_t sum = 0, expected[WORDS];
    for (size_t index = 0; index < page_count; index++) {
        fill(expected, index, pages[index][0]);
        if (memcmp(expected, pages[index], PAGE)) printf("wrong page=%zu\n", index), exit(1);
        sum += pages[index][0];
    }
    if (sum != header->sum_of_seeds) printf("wrong sum=%llu\n", (unsigned long long)sum), exit(1);
}

static void compute(double seconds) {
    double x = 1;
    for (double end = now() + seconds; now() < end;)
        for (int i = 0; i < 20000; i++) x = x * 0.999999 + 1e-6 * i;
    sink = x;
}

static void dump(const char *path) {
    FILE *file = fopen(path, "w");
    need(file && fwrite(header, size, 1, file) == 1 && !fclose(file), "dump");
}

/* Returns whether there was a state already. */
static int open_state(int is_mapped) {
    int is_old = !access("state", F_OK);
    if (is_mapped) {
        int file = open("state", O_RDWR | O_CREAT, 0644);
        need(file >= 0 && !ftruncate(file, size), "state");
        header = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    } else
        header = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    need(header != MAP_FAILED, "mmap");
    pages = (void *)((char *)header + PAGE);
    if (is_old && !is_mapped) {
        FILE *file = fopen("state", "r");
        need(file && fread(header, size, 1, file) == 1 && !fclose(file), "load");
    }
    return is_old;
}

static long number_in(const char *variable) {
    const char *text = getenv(variable);
    return text ? atol(text) : 0;
}

static void report_save(void) {
    if (header->due_at) printf("saved at=%.3f took=%.4f\n", header->due_at, now() - header->due_at);
    header->due_at = 0;
}

static int watch(char **command) {
    char path[64];
    pid_t child = fork();
    if (!child) need(execvp(command[0], command) != -1, command[0]);
    snprintf(path, sizeof path, "/proc/%d/stat", child);
    for (long ticks; !waitpid(child, NULL, WNOHANG); sleep(REPORT_EVERY)) {
        FILE *file = fopen(path, "r");
        need(file && fscanf(file, "%*[^)]) %*c %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %ld", &ticks) == 1, path);
        fclose(file);
        printf("progress at=%.4f useful=%.4f\n", now(), (double)ticks / sysconf(_SC_CLK_TCK));
    }
    return 1;
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (count > 2 && !strcmp(arguments[1], "watch")) return watch(arguments + 2);
    need(count == 7 || count == 8, "six or seven arguments");
    const char *style = arguments[1], *due = strcmp(style, "plain") ? getenv("TIDEPOOL_DUE") : NULL;
    long verify_at = number_in("VERIFY_AT");
    int is_mapped = !strcmp(style, "mapped");
    page_count = atol(arguments[2]) * PAGES_A_MIB;
    size = (page_count + 1) * PAGE;
    size_t working = atol(arguments[3]) * PAGES_A_MIB, spacing = page_count / working;
    double pages_a_step = working * STEP / atof(arguments[4]);
    double save_seconds = atof(arguments[5]), start_seconds = atof(arguments[6]);

    compute(start_seconds);
    long epoch = number_in("TIDEPOOL_EPOCH");
    if (!open_state(is_mapped)) {
        header->random = mix(now() * 1e6);
        for (size_t index = 0; index < page_count; index++) rewrite(index);
    } else if (header->epoch != epoch) {
        verify();
        header->due_at = 0;
        printf("verified at=%.3f checkpoint=%ld\n", now(), number_in("TIDEPOOL_CHECKPOINT"));
    }
    header->epoch = epoch;
    report_save();

    double owed = 0, reported_at = 0, length = count == 8 ? atof(arguments[7]) : 1e18;
    while (header->useful < length) {
        double began = user_time(), report_at = reported_at + REPORT_EVERY;
        if (now() + length - header->useful < report_at) report_at = now() + length - header->useful;
        int is_due;
        do {
            compute(STEP);
            for (owed += pages_a_step; owed >= 1; owed--) rewrite(draw() % working * spacing);
            is_due = due && !access(due, F_OK);
        } while (!is_due && now() < report_at);
        header->useful += user_time() - began;
        if (!is_due) {
            reported_at = now();
            printf("progress at=%.4f useful=%.4f\n", reported_at, header->useful);
            if (verify_at && reported_at > verify_at) verify(), printf("verified at=%.3f\n", reported_at);
            continue;
        }
        header->due_at = now();
        printf("due at=%.3f\n", header->due_at);
        compute(save_seconds);
        if (!is_mapped) dump("state.new"), need(!rename("state.new", "state"), "rename");
        return 85;
    }
    verify();
}
