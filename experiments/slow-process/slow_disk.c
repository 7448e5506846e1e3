// Preloaded to simulate a disk of 20 operations a second while the file SLOW_DISK_FLAG exists.
// A write with fsync takes about 8 operations, and the process's syncs share the disk.
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

static int sync_after_delay(long call_number, int descriptor) {
    if (access(getenv("SLOW_DISK_FLAG"), F_OK) == 0) {
        pthread_mutex_lock(&disk);
        usleep(400000);
        pthread_mutex_unlock(&disk);
    }
    return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
