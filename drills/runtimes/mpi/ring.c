/* Rank 0 saves and offers, while the others spin at a barrier. Its output goes through mpirun. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
    unsigned long state[2] = {0, 1}; /* the round, and the total */
    int rank;
    FILE *file;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if ((file = fopen("state", "r"))) {
        if (fread(state, sizeof state, 1, file) != 1) MPI_Abort(MPI_COMM_WORLD, 1);
        fclose(file);
    }
    while (state[0]++ < 100) {
        unsigned long part = state[1] + rank;
        for (long step = 0; step < 200000000; step++) part = part * 6364136223846793005 + (part >> 33);
        MPI_Allreduce(&part, &state[1], 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (!rank) {
            printf("%lu %lu\n", state[0], state[1]);
            fflush(stdout);
            fwrite(state, sizeof state, 1, file = fopen("state", "w"));
            fclose(file);
            fgetc(file = fopen(getenv("TIDEPOOL_SAFE_POINT"), "r"));
            fclose(file);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (!rank) {
        fprintf(file = fopen("answer", "w"), "%lu\n", state[1]);
        fclose(file);
    }
    return MPI_Finalize();
}
