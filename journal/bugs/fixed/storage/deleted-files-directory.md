# A server whose `files` directory is deleted never stores a file again

Found by a model tester.

## Symptom

The server looked healthy, and with another one down every upload failed.

## Cause

Only the start created the directory, and fsyncs went to its old handle.

## Fix

The search for missing files creates it again, and looks for each name on the disk instead of in memory. Each fsync opens the directory by its path.

## Test

`server_stores_files_again_after_its_file_directory_was_deleted`.
