/* Each case makes one call that takes about a second, and prints what came of it. They all run at once. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define SIZE 1000000
#define CASE(name) if (!strcmp(wanted, #name))
char data[SIZE], got[SIZE];
int ends[2];
struct iovec out[] = {{data, 7}, {data + 7, SIZE / 2 - 7}, {data + SIZE / 2, SIZE / 2}};
struct iovec in[] = {{got, 7}, {got + 7, SIZE / 2 - 7}, {got + SIZE / 2, SIZE / 2}};
struct timespec second = {1, 0};
volatile int handled, cleaned;
double began;

double now(void) {
    struct timespec at;
    clock_gettime(CLOCK_MONOTONIC, &at);
    return at.tv_sec + at.tv_nsec / 1e9;
}

int child_is_well(void) {
    int status;
    return wait(&status) > 0 && !status;
}

int to_reader(void) {
    if (!fork()) {
        close(ends[0]);
        for (long done = 0, count; (count = read(ends[1], got + done, 40000)) > 0; done += count) usleep(40000);
        _exit(!!memcmp(got, data, SIZE));
    }
    return ends[0];
}

int from_writer(int with_descriptor) {
    if (!fork()) {
        for (int done = 0; done < SIZE; done += 40000) {
            struct { struct cmsghdr header; int fd; } control = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, 0};
            struct msghdr message = {.msg_iov = &(struct iovec){data + done, 40000}, .msg_iovlen = 1};
            if (with_descriptor && done == SIZE - 40000) {
                write(ends[1], data + done, 39999);
                *message.msg_iov = (struct iovec){data + SIZE - 1, 1};
                message.msg_control = &control, message.msg_controllen = CMSG_SPACE(4);
            }
            sendmsg(ends[1], &message, 0);
            usleep(40000);
        }
        _exit(0);
    }
    return ends[0];
}

int sent(long count) { return !close(ends[0]) && count == SIZE && child_is_well(); }
int received(long count) { return count == SIZE && !memcmp(got, data, SIZE); }
int timed_out(long result, int error) { return (error ? result == -1 && errno == error : !result) && now() >= began + 1; }
void handle(int number) { handled++; }
void *spin(void *none) { for (;;) usleep(0); }
void clean(void *none) { cleaned++; }

void *wait_for_cancel(void *way) {
    char guard __attribute__((cleanup(clean)));
    way ? write(ends[0], data, SIZE) : sleep(99);
    return NULL;
}

int in_a_file(void) {
    int file = open(".", O_TMPFILE | O_RDWR, 0600);
    return pwrite(file, data, SIZE, 0), file;
}

int in_a_pipe(void) {
    int pipes[2];
    pipe(pipes), fcntl(pipes[1], F_SETPIPE_SZ, 1 << 20), write(pipes[1], data, SIZE);
    return pipes[0];
}

int run(const char *wanted) {
    struct mmsghdr two_out[] = {{{.msg_iov = out, .msg_iovlen = 2}}, {{.msg_iov = out + 2, .msg_iovlen = 1}}};
    struct mmsghdr two_in[] = {{{.msg_iov = in, .msg_iovlen = 2}}, {{.msg_iov = in + 2, .msg_iovlen = 1}}};
    struct msghdr message = {.msg_iov = in, .msg_iovlen = 3};
    struct epoll_event event;
    pthread_t thread;
    sigset_t set;
    long room[8], big = 8 << 20;
    char *buffer = malloc(big);
    int word = 0, whole = 1, status;

    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle}, NULL);
    sigemptyset(&set), sigaddset(&set, SIGALRM);
    began = now();
    CASE(write) return sent(write(to_reader(), data, SIZE));
    CASE(writev) return sent(writev(to_reader(), out, 3));
    CASE(pipe) return pipe(ends), word = ends[0], ends[0] = ends[1], ends[1] = word, sent(write(to_reader(), data, SIZE));
    CASE(sendmsg) return sent(sendmsg(to_reader(), &(struct msghdr){.msg_iov = out, .msg_iovlen = 3}, 0));
    CASE(sendfile) return sent(sendfile(to_reader(), in_a_file(), NULL, 2 * SIZE));
    CASE(splice) return sent(splice(in_a_pipe(), NULL, to_reader(), NULL, 2 * SIZE, 0));
    CASE(sendmmsg) return sendmmsg(to_reader(), two_out, 2, 0) == 2 && sent(two_out[0].msg_len + two_out[1].msg_len);
    CASE(recv) return received(recv(from_writer(0), got, SIZE, MSG_WAITALL));
    CASE(recvmsg) return received(recvmsg(from_writer(0), &message, MSG_WAITALL));
    CASE(recvmsg_with_descriptor) {
        message.msg_control = room, message.msg_controllen = sizeof room;
        return received(recvmsg(from_writer(1), &message, MSG_WAITALL)) && message.msg_controllen == CMSG_SPACE(4);
    }
    CASE(recvmmsg)
        return recvmmsg(from_writer(0), two_in, 2, MSG_WAITALL, NULL) == 2 && received(two_in[0].msg_len + two_in[1].msg_len);
    CASE(low_water)
        return setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &(int){SIZE}, 4), received(read(from_writer(0), got, SIZE));

#define ALWAYS(name, setup, holds) CASE(name) { setup; while (now() < began + 1) whole &= holds; return whole; }
    ALWAYS(urandom, word = open("/dev/urandom", 0), read(word, buffer, big) == big);
    ALWAYS(zero, word = open("/dev/zero", 0), (preadv(word, &(struct iovec){buffer, big}, 1, 0) == big));
    ALWAYS(getrandom, , syscall(SYS_getrandom, buffer, big, 0) == big);
    ALWAYS(copy_file_range, (word = in_a_file(), status = in_a_file()),
           copy_file_range(word, &(off64_t){0}, status, &(off64_t){0}, SIZE, 0) == SIZE);
    ALWAYS(vmsplice, word = in_a_pipe(), vmsplice(word, in, 3, 0) == SIZE && write(word + 1, got, SIZE) == SIZE);
    ALWAYS(sendfile_to_a_full_pipe, (word = in_a_file(), pipe(ends)),
           sendfile(ends[1], word, &(off_t){0}, SIZE) == 65536 && read(ends[0], got, SIZE) == 65536);
    ALWAYS(vfork, , (vfork() ?: (usleep(20000), execl("/bin/true", "true", NULL))) && child_is_well());

    CASE(sleep) return timed_out(nanosleep(&second, &second), 0);
    CASE(sleep_without_remainder) return timed_out(syscall(SYS_nanosleep, &second, NULL), 0);
    CASE(poll) return timed_out(poll(&(struct pollfd){ends[0], POLLIN}, 1, 1000), 0);
    CASE(select) return timed_out(select(0, NULL, NULL, NULL, &(struct timeval){1, 0}), 0);
    CASE(epoll_wait) return timed_out(epoll_wait(epoll_create(1), &event, 1, 1000), 0);
    CASE(epoll_pwait2) return timed_out(syscall(441, epoll_create(1), &event, 1, (long long[]){1, 0}, NULL, 8), 0);
    CASE(sigtimedwait) return timed_out(sigtimedwait(&set, NULL, &second), EAGAIN);
    CASE(semtimedop) return timed_out(semtimedop(semget(0, 1, 0600), &(struct sembuf){0, -1}, 1, &second), EAGAIN);
    CASE(futex) return timed_out(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &second), ETIMEDOUT);
    CASE(socket_timeout) {
        setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1, 0}, sizeof(struct timeval));
        return timed_out(read(ends[0], got, 1), EAGAIN);
    }
    CASE(send_timeout) {
        setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){1, 0}, sizeof(struct timeval));
        return timed_out(write(ends[0], data, SIZE) <= 0, 0);
    }
    CASE(handler_ends_a_sleep) {
        pthread_create(&thread, NULL, spin, NULL);
        for (int turn = 0; turn < 10; turn++) ualarm(100000, 0), whole &= sleep(20) > 0;
        return whole && handled == 10;
    }
    CASE(handler_ends_a_write) return alarm(1), (word = write(ends[0], data, SIZE)) > 0 && word < SIZE && handled;
    CASE(signal_that_the_wait_blocks) return ualarm(200000, 0), timed_out(ppoll(NULL, 0, &second, &set), 0) && handled;
    CASE(signal_that_only_the_wait_lets_in) {
        sigprocmask(SIG_BLOCK, &set, NULL), sigemptyset(&set), alarm(1), sigsuspend(&set);
        return sigprocmask(SIG_BLOCK, NULL, &set), handled && sigismember(&set, SIGALRM);
    }
    CASE(cancellation) {
        for (long way = 0; way < 2; way++)
            pthread_create(&thread, NULL, wait_for_cancel, (void *)way), usleep(500000), pthread_cancel(thread), pthread_join(thread, NULL);
        return cleaned == 2;
    }
    CASE(stopped_child) {
        if (!(word = fork())) _exit(poll(NULL, 0, 1000));
        usleep(100000), kill(word, SIGSTOP), waitpid(word, &status, WUNTRACED), usleep(400000);
        return WIFSTOPPED(status) && !waitpid(word, NULL, WNOHANG | WCONTINUED) && !kill(word, SIGCONT) && child_is_well();
    }
    return 0;
}

int main(int count, char **names) {
    int children[count], status;
    for (int at = 0; at < SIZE; at++) data[at] = at % 251;
    for (int at = 1; at < count; at++)
        if (!(children[at] = fork())) _exit(!run(names[at]));
    for (int at = 1; at < count; at++)
        if (waitpid(children[at], &status, 0) != children[at] || status) printf("%s: %d\n", names[at], status);
}
