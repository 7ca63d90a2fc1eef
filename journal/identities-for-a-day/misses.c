/* What a run of adjacent cache lines costs at a random place in 4 GB, with many loads in flight. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

int main() {
    long size = 4L << 30, at[64];
    char *memory = memset(malloc(size + 4096), 1, size + 4096);
    unsigned long random = 1, sum = 0;
    int lengths[] = {1, 2, 4, 8, 12, 24};
    for (int k = 0; k < 6; k++) {
        clock_t start = clock();
        for (int round = 0; round < 50000; round++) {
            for (int i = 0; i < 64; i++) at[i] = ((random = random * 6364136223846793005UL + 1) >> 30) & (size - 64);
            for (int line = 0; line < lengths[k]; line++) for (int i = 0; i < 64; i++) sum += memory[at[i] + 64 * line];
        }
        printf("%d lines: %.1f ns\n", lengths[k], (clock() - start) * 1000.0 / 50000 / 64);
    }
    return !sum;
}
