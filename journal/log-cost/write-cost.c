// CPU that one appended and synced entry costs. Usage: write-cost FOLDER ENTRY_BYTES
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 16 << 20, ENTRIES = 200, DIRECT = 1, SPARSE = 2, ALLOCATED = 4, WRITTEN = 8, DSYNC = 16 };

static double us(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
}

int main(int count, char **args) {
    struct { char *name; int how; } ways[] = {
        {"cached, sparse", SPARSE}, {"cached, written before", WRITTEN}, {"direct, growing", DIRECT},
        {"direct, sparse", DIRECT | SPARSE}, {"direct, sparse, O_DSYNC", DIRECT | SPARSE | DSYNC},
        {"direct, allocated", DIRECT | ALLOCATED}, {"direct, written before", DIRECT | WRITTEN}};
    long size = atol(args[2]);
    char *bytes = aligned_alloc(4096, FILE_BYTES), path[999];
    memset(bytes, 1, FILE_BYTES);
    for (int w = 0; w < 7; w++) {
        int how = ways[w].how, file = -1;
        long at = FILE_BYTES, slept = 0;
        double cpu = 0, wall = 0;
        for (int i = 0; i < ENTRIES; i++, at += size) {
            if (at + size > FILE_BYTES) {
                close(file);
                sprintf(path, "%s/%d-%d", args[1], w, i);
                file = open(path, O_CREAT | O_WRONLY | (how & DIRECT ? O_DIRECT : 0) | (how & DSYNC ? O_DSYNC : 0), 0644);
                if (how & SPARSE) ftruncate(file, FILE_BYTES);
                if (how & ALLOCATED) fallocate(file, 0, 0, FILE_BYTES);
                if (how & WRITTEN) write(file, bytes, FILE_BYTES);
                fsync(file);
                at = 0;
            }
            usleep(5000);
            cpu -= us(CLOCK_THREAD_CPUTIME_ID), wall -= us(CLOCK_MONOTONIC), slept -= sleeps();
            pwrite(file, bytes, size, at);
            if (!(how & DSYNC)) fdatasync(file);
            cpu += us(CLOCK_THREAD_CPUTIME_ID), wall += us(CLOCK_MONOTONIC), slept += sleeps();
        }
        printf("%-26s %5.0f us of CPU, %5.0f us in all, %.1f sleeps\n", ways[w].name, cpu / ENTRIES, wall / ENTRIES, 1.0 * slept / ENTRIES);
    }
}
