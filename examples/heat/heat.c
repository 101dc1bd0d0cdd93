/* Heat spreading through a square plate from its top edge: heat SIDE STEPS.
 * The whole state is one mapped file, so there is no code to save or load it. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

struct plate {
    long step;
    double cell[];
};

static void fail(const char *what) {
    perror(what);
    exit(1);
}

static int is_save_due(void) {
    const char *path = getenv("TIDEPOOL_DUE");
    return path && access(path, F_OK) == 0;
}

static struct plate *map_plate(long side) {
    size_t size = sizeof(struct plate) + sizeof(double) * side * side;
    int file = open("plate.bin", O_RDWR | O_CREAT, 0644);
    if (file < 0 || ftruncate(file, size) < 0) fail("plate.bin");
    struct plate *plate = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (plate == MAP_FAILED) fail("mmap");
    return plate;
}

/* One Gauss-Seidel sweep. Returns the mean temperature inside the edges. */
static double relax(double *cell, long side) {
    double total = 0;
    for (long row = 1; row < side - 1; row++)
        for (long i = row * side + 1; i < (row + 1) * side - 1; i++)
            total += cell[i] = (cell[i - 1] + cell[i + 1] + cell[i - side] + cell[i + side]) / 4;
    return total / ((side - 2) * (side - 2));
}

int main(int argc, char **argv) {
    if (argc != 3 || atol(argv[1]) < 3) {
        fputs("usage: heat SIDE STEPS\n", stderr);
        return 2;
    }
    long side = atol(argv[1]), steps = atol(argv[2]);
    struct plate *plate = map_plate(side);
    for (long i = 0; i < side; i++) plate->cell[i] = 100;
    while (plate->step < steps) {
        double mean = relax(plate->cell, side);
        if (++plate->step % 100 == 0) printf("step %ld mean %.9f\n", plate->step, mean);
        if (is_save_due()) return 85; /* it is saved, and started again */
    }
    return 0;
}
