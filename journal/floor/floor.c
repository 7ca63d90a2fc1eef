// The least CPU that one 250-byte JSON event could cost three replicas on this machine, stage by stage. Each stage runs
// alone, flat out, in large batches, and checks nothing. So no real system can reach the sum.
//   gcc -O2 -march=native floor.c -o floor && ./floor FOLDER_ON_THE_DATA_DISK
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <immintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { EVENTS = 1000, JSON_BYTES = 250, FORWARDED_BYTES = 80, STORED_BYTES = 40, SERIES = 1 << 16 };
static volatile uint64_t sink;

static double cpu_ns(void) {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec * 1e9 + t.tv_nsec;
}

static void require(int holds, const char *what) {
    if (!holds) perror(what), exit(1);
}

static uint64_t mix(uint64_t a, uint64_t b) {
    __uint128_t product = (__uint128_t)(a ^ 0x2d358dccaa6c78a5) * (b ^ 0x8bb84b93962eacc9);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static void *huge(size_t bytes) {
    void *memory = aligned_alloc(2 << 20, bytes);
    madvise(memory, bytes, MADV_HUGEPAGE);
    return memset(memory, 0, bytes);
}

// Nanoseconds a byte to send and to receive, through loopback TCP.
static void sockets(double *send_ns, double *receive_ns) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), from = socket(AF_INET, SOCK_STREAM, 0);
    require(!bind(listener, (void *)&address, length) && !listen(listener, 1), "listen");
    require(!getsockname(listener, (void *)&address, &length) && !connect(from, (void *)&address, length), "connect");
    int to = accept(listener, NULL, NULL);
    char *buffer = huge(2 << 20);
    double sending = 0, receiving = 0, bytes = 0;
    while (bytes < 4e9) {
        double start = cpu_ns();
        long sent = send(from, buffer, EVENTS * JSON_BYTES, MSG_DONTWAIT);
        double middle = cpu_ns();
        require(sent > 0 && recv(to, buffer + (1 << 20), sent, MSG_WAITALL) == sent, "send");
        sending += middle - start, receiving += cpu_ns() - middle, bytes += sent;
    }
    *send_ns = sending / bytes, *receive_ns = receiving / bytes;
}

// Finds every quote with AVX2, and mixes 16 bytes of every string value into a hash. It converts no number or time.
static double parse(void) {
    char *body = huge(2 << 20), *end = body;
    for (int i = 0; i < EVENTS; i++)
        end += sprintf(end, "{\"specversion\":\"1.0\",\"id\":\"%.*s\",\"source\":\"edge-%d\",\"subject\":\"tenant-%d\",\"type\":\"api_calls\","
                "\"time\":\"2027-01-15T08:00:00.000Z\",\"data\":{\"value\":7.457,\"region\":\"us-east-1\",\"sku\":\"c6i.large\","
                "\"resource\":\"vm-970f89c1\",\"ms\":%d}},", rand() % 2 ? 30 : 36, "de1a8916-b582-47f4-b274-2f7b5a77ad7e", rand() % 4000,
                rand() % 40000, rand() % 4096);
    static int quotes[64 * EVENTS];
    enum { ROUNDS = 5000 };
    double start = cpu_ns();
    for (int round = 0; round < ROUNDS; round++) {
        int count = 0;
        for (char *at = body; at < end; at += 32) {
            uint32_t bits = _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_load_si256((void *)at), _mm256_set1_epi8('"')));
            int found = __builtin_popcount(bits);
            for (int i = 0; i < 10; i++, bits &= bits - 1) quotes[count + i] = at - body + _tzcnt_u32(bits);
            count += found;
        }
        uint64_t sum = 0, words[2];
        for (int i = 2; i < count; i += 4) memcpy(words, body + quotes[i], sizeof words), sum += mix(words[0], words[1]);
        sink = sum;
    }
    return (cpu_ns() - start) / ROUNDS / EVENTS;
}

// One read and write of a random word, fetched well ahead.
static double touch(size_t bytes) {
    enum { TOUCHES = 50000000, AHEAD = 32 };
    uint64_t *table = huge(bytes), mask = bytes / sizeof *table - 1;
    double start = cpu_ns();
    for (uint64_t i = 0; i < TOUCHES; i++) __builtin_prefetch(table + (mix(i + AHEAD, 1) & mask), 1), table[mix(i, 1) & mask] += i;
    double ns = (cpu_ns() - start) / TOUCHES;
    sink = table[0];
    free(table);
    return ns;
}

// Nanoseconds a byte to write and sync 512 KiB, the second time round in one file.
static double disk(int flags) {
    enum { ENTRY = 512 << 10, ENTRIES = 1000 };
    int file = open(".", O_TMPFILE | O_WRONLY | flags, 0600);
    require(file >= 0, "open");
    char *buffer = huge(2 << 20);
    double start = 0;
    for (int i = 0; i < 2 * ENTRIES; i++) {
        start = i == ENTRIES ? cpu_ns() : start;
        require(pwrite(file, buffer, ENTRY, (off_t)(i % ENTRIES) * ENTRY) == ENTRY && !fdatasync(file), "write");
    }
    double ns = (cpu_ns() - start) / ENTRY / ENTRIES;
    close(file);
    return ns;
}

int main(int count, char **arguments) {
    require(count == 2 && !chdir(arguments[1]), "the folder");
    double send_ns, receive_ns, cached = disk(0), direct = disk(O_DIRECT);
    sockets(&send_ns, &receive_ns);
    double in = JSON_BYTES * receive_ns + FORWARDED_BYTES * 2.0 / 3 * (send_ns + receive_ns);
    double rows = touch(SERIES * 32), parsing = parse() + rows, identities = 3 * touch(1 << 30);
    double log = STORED_BYTES * (2 * (send_ns + receive_ns) + 3 * (direct < cached ? direct : cached));
    printf("ns an event: receive and forward %.0f, parse and number %.0f, de-duplicate %.0f, replicate and write %.0f, aggregate %.0f;"
           " floor %.0f. Writes, ns a byte: cached %.2f, direct %.2f\n",
           in, parsing, identities, log, rows, in + parsing + identities + log + rows, cached, direct);
}
