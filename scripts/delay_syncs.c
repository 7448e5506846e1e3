// Preloaded by compare_systems.py to simulate a slow disk: adds 10 ms to each fsync and fdatasync.
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_delay(long call_number, int descriptor) {
    usleep(10000);
    return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
