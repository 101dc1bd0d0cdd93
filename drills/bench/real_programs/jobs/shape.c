// shape MB SPREAD PROCESSES OWN_MB FILE_MB: a job of a given shape, in which little changes.
// It fills MB, one page in each SPREAD, and a file. Then it forks, and each process fills OWN_MB and keeps
// changing that. At SIGTERM every process checks every word that it can see. Half of each word is zeros.
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORDS = 512, PAGE = 4096, SHARED = 1, FILED = 2, OWN = 3 };
typedef uint64_t word;
static volatile sig_atomic_t is_ending;

static void end(int number) { is_ending = 1; }

static word mix(word x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
    x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 32;
}

static void fill(word *page, word kind, word number, word version) {
    word first = mix(mix(mix(kind) + number) + version);
    for (int at = 0; at < WORDS; at++) page[at] = mix(first + at) >> 32;
}

static void require(int holds, const char *what) {
    if (!holds) printf("wrong: %s\n", what), exit(70);
}

static void check(word *page, word kind, word number, word version) {
    word wanted[WORDS];
    fill(wanted, kind, number, version);
    require(!memcmp(page, wanted, PAGE), "a page");
}

static word *reserve(word pages, int advice) {
    word *memory = mmap(0, pages * PAGE + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    require(memory != MAP_FAILED, "mmap");
    madvise(memory, pages * PAGE, advice);
    return memory;
}

int main(int count, char **words) {
    word pages = atol(words[1]) * 256, spread = atol(words[2]), processes = atol(words[3]);
    word own_pages = atol(words[4]) * 256, file_pages = atol(words[5]) * 256, me = 0, page[WORDS], steps = 0;
    signal(SIGTERM, end);
    word *shared = reserve(pages * spread, spread > 1 ? MADV_NOHUGEPAGE : MADV_NORMAL);
    for (word n = 0; n < pages; n++) fill(shared + (n * spread + mix(n) % spread) * WORDS, SHARED, n, 0);
    int file = open("cold", O_RDWR | O_CREAT, 0644);
    for (word n = 0; n < file_pages; n++) fill(page, FILED, n, 0), require(write(file, page, PAGE) == PAGE, "write");
    for (word n = 1; n < processes && !me; n++)
        if (!fork()) me = n;
    word *own = reserve(own_pages, MADV_NORMAL), *versions = calloc(own_pages, sizeof(word));
    for (word n = 0; n < own_pages; n++) fill(own + n * WORDS, OWN + me, n, 0);
    if (!me) puts("step"), fflush(stdout);
    for (; !is_ending; steps++, usleep(4000 * processes)) {
        word n = mix(steps) % own_pages;
        fill(own + n * WORDS, OWN + me, n, ++versions[n]);
    }
    for (word n = 0; n < own_pages; steps -= versions[n++]) check(own + n * WORDS, OWN + me, n, versions[n]);
    require(!steps, "the count of steps");
    for (word n = 0; n < pages; n++) check(shared + (n * spread + mix(n) % spread) * WORDS, SHARED, n, 0);
    if (me) return 0;
    for (word n = 0; n < file_pages; n++) require(pread(file, page, PAGE, n * PAGE) == PAGE, "read"), check(page, FILED, n, 0);
    for (int n = 1, status; n < processes; n++) require(wait(&status) > 0 && !status, "a worker");
    unlink("cold");
    puts("right");
}
