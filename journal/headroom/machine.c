// Preloaded into a node by one-machine.py: gives it a clock and a slow disk of its own, as the file in $MACHINE says.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static volatile long none[2], *machine = none;  // Seconds that the clock is ahead, and microseconds that a sync takes.
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
#define REAL(name) ({ static __typeof__(name) *real; real ?: (real = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void attach(void) {
    int file = open(getenv("MACHINE"), O_RDONLY);
    machine = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = REAL(clock_gettime)(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += machine[0];
    return result;
}

static void queue(void) {
    if (!machine[1]) return;
    pthread_mutex_lock(&disk);
    usleep(machine[1]);
    pthread_mutex_unlock(&disk);
}

int fsync(int file) { return queue(), REAL(fsync)(file); }

int fdatasync(int file) { return queue(), REAL(fdatasync)(file); }
