// Preloaded into a process, copies what each fsync makes durable to $SYNC_DIRECTORY/INODE:
// the bytes of a file, or a line "INODE IS_DIRECTORY NAME" for each entry of a directory.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static void write_entries(const char *path, int output) {
    DIR *directory = opendir(path);
    if (!directory) abort();
    struct stat status;
    for (struct dirent *entry; (entry = readdir(directory));) {
        const char *name = entry->d_name;
        if (name[0] != '.' && fstatat(dirfd(directory), name, &status, 0) == 0) {
            dprintf(output, "%lu %d %s\n", status.st_ino, S_ISDIR(status.st_mode), name);
        }
    }
    closedir(directory);
}

static void write_bytes(const char *path, int output) {
    int input = open(path, O_RDONLY | O_CLOEXEC);
    ssize_t byte_count;
    while ((byte_count = sendfile(output, input, NULL, 1 << 20)) > 0) {}
    if (byte_count < 0) abort();
    close(input);
}

int fsync(int descriptor) {
    // Without the lock, an earlier copy could replace a later one.
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    const char *directory = getenv("SYNC_DIRECTORY");
    char source[PATH_MAX], temporary[PATH_MAX], destination[PATH_MAX];
    struct stat status;
    if (fstat(descriptor, &status) != 0) return -1;
    snprintf(source, PATH_MAX, "/proc/self/fd/%d", descriptor);
    snprintf(temporary, PATH_MAX, "%s/temporary-%d", directory, getpid());
    snprintf(destination, PATH_MAX, "%s/%lu", directory, status.st_ino);
    // A second descriptor stays open, so that no later file gets this inode number.
    pthread_mutex_lock(&lock);
    if (access(destination, F_OK) != 0) open(source, O_PATH | O_CLOEXEC);
    int output = open(temporary, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    (S_ISDIR(status.st_mode) ? write_entries : write_bytes)(source, output);
    close(output);
    if (rename(temporary, destination) != 0) abort();
    pthread_mutex_unlock(&lock);
    return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
