// Loaded with LD_PRELOAD, this puts one process's calendar $CLOCK_AHEAD_S seconds ahead.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t id, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_AHEAD_S"));
  return result;
}
