/* Looks at its files and clocks, is moved in mid-listing, and looks again. With RAW it makes its own system calls. */
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#ifdef RAW /* in a shape that cannot be rewritten, so that every call waits for process 1 */
static long raw(long number, long a, long b, long c) {
    __asm__ volatile("nop; syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
#define stat(path, to) raw(SYS_stat, (long)(path), (long)(to), 0)
#define syscall(number, a, b, c) raw(number, a, (long)(b), c)
#endif

static void move(void) {
    close(creat("/work/waiting", 0644));
    while (!access("/work/waiting", F_OK)) usleep(5000);
}

static void survey(char *text, int moves) {
    long buffer[64], size, calls = 0;
    int folder = open("d", O_RDONLY | O_DIRECTORY);
    while ((size = syscall(SYS_getdents64, folder, buffer, sizeof buffer)) > 0) {
        for (struct dirent *e = (void *)buffer; (char *)e < (char *)buffer + size; e = (void *)e + e->d_reclen) {
            char path[300];
            struct stat s;
            sprintf(path, "d/%s", strcmp(e->d_name, "..") ? e->d_name : ".");
            assert(!stat(path, &s));
            text += sprintf(text, "%s %lu %lu %lu %ld.%ld %ld %ld\n", path, e->d_ino, s.st_dev, s.st_ino,
                            s.st_ctim.tv_sec, s.st_ctim.tv_nsec, s.st_size, s.st_blocks);
        }
        if (++calls % 4 == 1 && moves-- > 0) move();
    }
    assert(!size && !close(folder));
}

static void read_clocks(long *to) {
    struct rusage usage;
    struct timespec thread;
    struct tms spent;
    assert(!getrusage(RUSAGE_SELF, &usage) && !clock_gettime(CLOCK_THREAD_CPUTIME_ID, &thread));
    *to++ = clock(), *to++ = thread.tv_sec * 1000000 + thread.tv_nsec / 1000;
    *to++ = usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec;
    *to++ = usage.ru_stime.tv_sec * 1000000 + usage.ru_stime.tv_usec;
    *to++ = times(&spent), *to++ = 10000 * (spent.tms_utime + spent.tms_stime);
}

static void nothing(int number) {}

int main(void) {
    static char before[100000], during[100000], after[100000];
    long first[6], last[6];
    int ends[2];
    struct sigaction action = {.sa_handler = nothing};
    mkdir("d", 0755);
    for (int i = 0; i < 300; i++) sprintf(before, "d/%d", i), close(creat(before, 0644));
    while (clock() < 100000) {}
    sigaction(SIGALRM, &action, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);

    survey(before, 0), read_clocks(first), survey(during, 3), read_clocks(last), survey(after, 0);
    assert(!strcmp(before, during) && !strcmp(before, after));
    for (int i = 0; i < 6; i++) assert(first[i] <= last[i] && last[i] < first[i] + 5000000);
    assert(!sigaction(SIGALRM, NULL, &action) && action.sa_handler == nothing && !(action.sa_flags & SA_RESTART));
    assert(!pipe(ends) && read(ends[0], before, 1) < 0 && errno == EINTR);
    puts("same");
}
