# A program under sanitizers and a profiler.
#: debian = ["gcc"]
cat >count.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) { for (int n = 0; n < 400; n++) free(malloc(n * 999)), printf("%d\n", n), usleep(10000); }
END
cd /tmp
for flag in -fsanitize=address -fsanitize=undefined -pg -g; do gcc $flag /work/count.c; ./a.out; done
