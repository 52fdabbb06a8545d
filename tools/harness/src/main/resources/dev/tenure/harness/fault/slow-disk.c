/* Preloaded into a node, it delays each journal write and each sync by 100 ms. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

enum { DELAY_MICROS = 100000 };

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  usleep(DELAY_MICROS);
  return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

int fsync(int descriptor) {
  usleep(DELAY_MICROS);
  return syscall(SYS_fsync, descriptor);
}
