// Runs a shell command, and says on stderr from when to when the job stood still.
// A file named `end` makes it send the command SIGTERM: a pool takes a signal from outside for a fault.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **words) {
    int status, is_ending = 0;
    pid_t child;
    fprintf(stderr, "witness began\n");
    if (!(child = fork())) {
        setpgid(0, 0);
        return execlp("sh", "sh", "-c", words[1], NULL);
    }
    for (double before = now(), after; !waitpid(child, &status, WNOHANG); before = after) {
        if (!is_ending && (is_ending = !access("end", F_OK))) kill(-child, SIGTERM);
        usleep(5000);
        if ((after = now()) - before > 0.03) fprintf(stderr, "still from %.3f to %.3f\n", before, after);
    }
    return WIFEXITED(status) && WEXITSTATUS(status) != 128 + SIGTERM ? WEXITSTATUS(status) : !is_ending;
}
