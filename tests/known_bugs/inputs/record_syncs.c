// Preloaded into a process, copies what each fsync makes durable to $SYNC_DIRECTORY/INODE:
// the bytes of a file, or a line "INODE IS_DIRECTORY NAME" for each entry of a directory.
// INODE includes the birth time, because a number is used again, also after a process's restart.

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

enum { MAX_INODE_BYTES = 64 };

// Writes the output of `stat -c %i-%.9W` to `inode`. Returns whether it is a directory, or -1.
static int read_inode(int directory, const char *name, char *inode) {
    struct statx status;
    unsigned mask = STATX_TYPE | STATX_INO | STATX_BTIME;
    if (statx(directory, name, AT_EMPTY_PATH, mask, &status) != 0) return -1;
    if (!(status.stx_mask & STATX_BTIME)) status.stx_btime = (struct statx_timestamp){0};
    snprintf(inode, MAX_INODE_BYTES, "%llu-%lld.%09u", status.stx_ino, status.stx_btime.tv_sec,
             status.stx_btime.tv_nsec);
    return S_ISDIR(status.stx_mode);
}

static void write_entries(const char *path, int output) {
    DIR *directory = opendir(path);
    if (!directory) abort();
    char inode[MAX_INODE_BYTES];
    for (struct dirent *entry; (entry = readdir(directory));) {
        const char *name = entry->d_name;
        int is_directory = name[0] == '.' ? -1 : read_inode(dirfd(directory), name, inode);
        if (is_directory >= 0) dprintf(output, "%s %d %s\n", inode, is_directory, name);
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
    char inode[MAX_INODE_BYTES];
    int is_directory = read_inode(descriptor, "", inode);
    if (is_directory < 0) return -1;
    snprintf(source, PATH_MAX, "/proc/self/fd/%d", descriptor);
    snprintf(temporary, PATH_MAX, "%s/temporary-%d", directory, getpid());
    snprintf(destination, PATH_MAX, "%s/%s", directory, inode);
    // A second descriptor stays open, so that no later file gets this inode number.
    pthread_mutex_lock(&lock);
    if (access(destination, F_OK) != 0) open(source, O_PATH | O_CLOEXEC);
    int output = open(temporary, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    (is_directory ? write_entries : write_bytes)(source, output);
    close(output);
    if (rename(temporary, destination) != 0) abort();
    pthread_mutex_unlock(&lock);
    return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
