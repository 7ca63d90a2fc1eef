// Makes every fsync and fdatasync take 50 ms longer: cc -shared -fPIC -o slow.so slow-sync.c, then LD_PRELOAD=./slow.so
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) { usleep(50000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { usleep(50000); return syscall(SYS_fdatasync, file); }
