// Nine threads append an entry every 10 ms, as the replicas of three logs do. Prints what one write and sync costs.
// Usage: sync-cost ENTRY_BYTES, in a folder on the disk to try.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 9, ENTRIES = 150, AHEAD = 1 << 20 };
static const char *WAYS[] = {"appended", "appended, O_DSYNC", "sized first", "zeros ahead", "zeros ahead, O_DSYNC", "reused", "reused, O_DSYNC"};
static int way, files[THREADS];
static long bytes, waited_ns[THREADS];
static char *zeros;

static long now_ns(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }

static void *run(void *number) {
  int file = files[(long)number];
  char *entry = aligned_alloc(4096, 1 << 20);
  memset(entry, 1, 1 << 20);
  for (long i = 0, written = 0; i < ENTRIES; i++) {
    usleep((10000000 - now_ns() % 10000000) / 1000);
    long from = i * bytes & -4096, to = ((i + 1) * bytes + 4095) & -4096, began = now_ns();
    if (pwrite(file, entry, to - from, from) < 0) exit(1);
    if (!strstr(WAYS[way], "O_DSYNC")) fdatasync(file);
    waited_ns[(long)number] += now_ns() - began;
    if (strstr(WAYS[way], "zeros") && written < to + bytes) written = to + pwrite(file, zeros, AHEAD, to);
  }
  return 0;
}

int main(int count, char **arguments) {
  bytes = atol(arguments[1]);
  zeros = memset(aligned_alloc(4096, AHEAD), 0, AHEAD);
  for (way = 0; way < 7; way++) {
    for (int i = 0; i < THREADS; i++) {
      int file = files[i] = open("log", O_CREAT | O_WRONLY | O_DIRECT | (strstr(WAYS[way], "O_DSYNC") ? O_DSYNC : 0), 0600);
      unlink("log");
      if (strstr(WAYS[way], "sized") && ftruncate(file, ENTRIES * bytes + 4096)) exit(1);
      for (long at = 0; strstr(WAYS[way], "reused") && at < ENTRIES * bytes;) at += pwrite(file, zeros, AHEAD, at);
      fsync(file);
      waited_ns[i] = 0;
    }
    struct rusage a, b;
    pthread_t threads[THREADS];
    long waited = 0;
    getrusage(RUSAGE_SELF, &a);
    for (long i = 0; i < THREADS; i++) pthread_create(threads + i, 0, run, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0), waited += waited_ns[i];
    getrusage(RUSAGE_SELF, &b);
#define US(t) (b.t.tv_sec - a.t.tv_sec) * 1e6 + b.t.tv_usec - a.t.tv_usec
    printf("%7ld %-22s %4.0f us of CPU, %.1f sleeps, %5.0f us long\n", bytes, WAYS[way], (US(ru_utime) + US(ru_stime)) / THREADS / ENTRIES,
           (double)(b.ru_nvcsw - a.ru_nvcsw) / THREADS / ENTRIES, waited / 1e3 / THREADS / ENTRIES);
    for (int i = 0; i < THREADS; i++) close(files[i]);
  }
}
