# Directories whose names are not UTF-8 share a source

Found by a model tester.

## Symptom

`add . --sync --delete` in one Latin-1 directory deleted the documents of another.

## Cause

Invalid bytes became replacement characters in the source.

## Fix

`add` refuses such a directory. Escaping the bytes would detach its stored rules, and new files would then lack their labels.

## Test

`directory_whose_path_is_not_utf8_is_refused`.
