#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
/* take MB touch|populate FLAG: takes that much memory, makes the file FLAG, and waits. */
int main(int argc, char **argv) {
    size_t size = (size_t)atoi(argv[1]) << 20;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | (argv[2][0] == 'p' ? MAP_POPULATE : 0);
    char *memory = mmap(0, size, PROT_READ | PROT_WRITE, flags, -1, 0);
    for (size_t at = 0; at < size; at += 4096) memory[at] = 1;
    fclose(fopen(argv[3], "w"));
    pause();
}
