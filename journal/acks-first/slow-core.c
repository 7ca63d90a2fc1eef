// Slows one core: `taskset -c CORE chrt -f 1 ./slow-core 300 600` takes 300 us of it, then leaves it alone for 600.
#include <stdlib.h>
#include <time.h>

int main(int argc, char **argv) {
    long burn_ns = atol(argv[1]) * 1000;
    struct timespec from, now, rest = {0, atol(argv[2]) * 1000};
    for (;;) {
        clock_gettime(CLOCK_MONOTONIC, &from);
        do clock_gettime(CLOCK_MONOTONIC, &now);
        while ((now.tv_sec - from.tv_sec) * 1000000000L + now.tv_nsec - from.tv_nsec < burn_ns);
        nanosleep(&rest, 0);
    }
}
