// A preloaded library that slows fsyncs, and can freeze its process just before a chosen fsync, rename, link or
// unlink, so that a power cut meets that very step. traps.py sets it through the file that $TRAP names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

// The same as `Setting` in traps.py.
static struct {
    int longest_delay_us, skips_fsyncs, countdown, has_sprung;
    char text[112], step[896];
} *trap;

__attribute__((constructor)) static void begin(void) {
    int file = getenv("TRAP") ? open(getenv("TRAP"), O_RDWR) : -1;
    if (file < 0) return;
    trap = mmap(0, sizeof *trap, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

// Counts the steps that contain the text, or those that do not if it begins with `!`.
static void before(const char *call, const char *path) {
    if (!trap || trap->countdown <= 0) return;
    char step[sizeof trap->step];
    snprintf(step, sizeof step, "%s %s", call, path);
    int is_inverse = trap->text[0] == '!', contains = strstr(step, trap->text + is_inverse) != NULL;
    if (contains == is_inverse || __sync_sub_and_fetch(&trap->countdown, 1) != 0) return;
    strcpy(trap->step, step);
    trap->has_sprung = 1;
    raise(SIGSTOP);
}

// Returns whether the fsync is to be done.
static int before_sync(int file) {
    if (!trap) return 1;
    int saved = errno;
    char link[40], path[800] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (trap->countdown > 0 && readlink(link, path, sizeof path - 1) > 0) before("sync", path);
    if (trap->longest_delay_us > 0) usleep(random() % trap->longest_delay_us);
    errno = saved;
    return !trap->skips_fsyncs;
}

int fsync(int file) { return before_sync(file) ? NEXT(fsync)(file) : 0; }

int fdatasync(int file) { return before_sync(file) ? NEXT(fdatasync)(file) : 0; }

int rename(const char *from, const char *to) {
    before("rename", to);
    return NEXT(rename)(from, to);
}

int link(const char *from, const char *to) {
    before("link", to);
    return NEXT(link)(from, to);
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    before("link", to);
    return NEXT(linkat)(from_folder, from, to_folder, to, flags);
}

int unlink(const char *path) {
    before("unlink", path);
    return NEXT(unlink)(path);
}

int unlinkat(int folder, const char *path, int flags) {
    before("unlink", path);
    return NEXT(unlinkat)(folder, path, flags);
}
