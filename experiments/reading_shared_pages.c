/* What it costs to compare a page that forked workers share, by three ways. See journal/bugs/11595.
 * cc -O2 reading_shared_pages.c && for way in mem readv vmsplice; do ./a.out $way; done */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, CELL = 256 * PAGE, CELLS = 64, WORKERS = 16, ROUNDS = 8 };

static double cpu(int whose) {
    struct rusage it;
    getrusage(whose, &it);
    return it.ru_utime.tv_sec + it.ru_stime.tv_sec + (it.ru_utime.tv_usec + it.ru_stime.tv_usec) / 1e6;
}

int main(int count, char **words) {
    assert(count == 2);
    static char buffer[32 * PAGE];
    char way = words[1][0], path[40];
    char *shared = mmap(NULL, CELL * CELLS, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(shared, CELL * CELLS, MADV_NOHUGEPAGE);
    memset(shared, 1, CELL * CELLS);
    int pipes[WORKERS][2], gate[2], memories[WORKERS], pids[WORKERS];
    assert(!pipe(gate));
    for (int w = 0; w < WORKERS; w++) {
        assert(!pipe(pipes[w]) && fcntl(pipes[w][0], F_SETPIPE_SZ, CELL) == CELL);
        if (!(pids[w] = fork())) {
            for (int cell = 0; way == 'v' && cell < CELLS * ROUNDS; cell++)
                for (struct iovec left = {shared + cell % CELLS * CELL, CELL}; left.iov_len;) {
                    ssize_t done = vmsplice(pipes[w][1], &left, 1, 0);
                    assert(done > 0);
                    left.iov_base += done, left.iov_len -= done;
                }
            close(gate[1]);
            _exit(read(gate[0], path, 1));
        }
        sprintf(path, "/proc/%d/mem", pids[w]);
        memories[w] = open(path, O_RDONLY);
    }
    double before = cpu(RUSAGE_SELF);
    for (int cell = 0; cell < CELLS * ROUNDS; cell++)
        for (int w = 0; w < WORKERS; w++)
            for (size_t done = 0; done < CELL;) {
                char *at = shared + cell % CELLS * CELL + done;
                size_t size = CELL - done < sizeof buffer ? CELL - done : sizeof buffer;
                struct iovec here = {buffer, size}, there = {at, size};
                ssize_t got = way == 'm'   ? pread(memories[w], buffer, size, (off_t)at)
                              : way == 'r' ? process_vm_readv(pids[w], &here, 1, &there, 1, 0)
                                           : read(pipes[w][0], buffer, size);
                assert(got > 0 && !memcmp(buffer, at, got));
                done += got;
            }
    double spent = cpu(RUSAGE_SELF) - before;
    unsigned long entry;
    sprintf(path, "/proc/%d/pagemap", pids[0]);
    assert(pread(open(path, O_RDONLY), &entry, 8, (off_t)shared / PAGE * 8) == 8);
    close(gate[1]);
    while (wait(NULL) > 0) {}
    double pages = 1.0 * CELL / PAGE * CELLS * ROUNDS * WORKERS;
    printf("%s: %.2f us a page, %s\n", words[1], (spent + cpu(RUSAGE_CHILDREN)) / pages * 1e6,
           entry >> 56 & 1 ? "and no longer shared" : "and still shared");
}
