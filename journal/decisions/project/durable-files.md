# One function replaces a file

A model review found three copies of write, fsync and rename. The gateway's file of member addresses lacked the directory's fsync, so a power loss
could leave a gateway with only its seeds. Its file of peers was rewritten in place, and the command line had a fourth copy for downloads.

`sealdex_disk::commit_file` now does this for all of them, on `tempfile`.

| Option | Why not |
|---|---|
| Put it in `sealdex-process` | The client library would depend on the binaries' allocator and argument parser |
| The `atomic-write-file` crate | Not tried. The log needs a fixed temporary name, so that crashes leave one partial snapshot at most, and a new key must not replace a file |

Segments, fragments, the write-ahead log and the head file are written in place, with their own checksums, and do not use it.

**Wrong guess.** The first test passed without the fix, because a gateway's first start syncs the directory for other files.
`test_addresses_of_the_members_survive` therefore restarts the gateway.
