# One unreadable file stops a server at every start

Found by a model tester.

**How it shows.** The inode of one fragment or log chunk is corrupt, or a log file cannot be read. The server exits at each
start, whereas it rejoins if the file's content is damaged.

**Cause.** `Directory::open` fails for one file's metadata, and `is_corruption` in `log/disk/file.rs` includes none of EIO,
EUCLEAN and EBADMSG.

**Fix.** EIO, EUCLEAN and EBADMSG count as damage. The server skips such a stored file, and rejoins for such a file of the log.

**Test.** `test_server_rejoins_with_an_unreadable_log_file` in `tests/known_bugs/test_storage.py`. It causes EIO, since a corrupt inode needs a loop device.
