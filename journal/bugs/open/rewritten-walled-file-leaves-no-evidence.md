# A walled file that is saved as a new file elsewhere is stored without its label

Found by a model review. **This is still open, and has no fix.**

**How it shows.** A walled file is edited and saved as a new file, under another name and in a directory of another command. That
command stores it without the label. For a caller with a restriction, the name may also stay. Many editors and every move between
volumes create a new file.

**Cause.** Its path, name, bytes and [birth time](../fixed/access/walled-file-leaves-no-evidence.md) are all new.

**Why no fix is possible.** Take a walled file `acme/w` and any other bytes `B`.

| History | What `add open` must do |
|---|---|
| Someone opens `acme/w`, edits it to `B`, and saves it as `open/n` | withhold `open/n` |
| Someone reads `acme/w`, and then writes an unrelated `open/n` with the bytes `B` | store it |

Either may be followed by the removal of `acme/w`. Both make the same system calls and no request, so the files, their metadata and the cluster
are equal, and any `add` does the same in both. `B` is arbitrary, so no comparison of texts separates them: a translation shares no word with its source, and two clients' forms share nearly all.

**Why refusing is wrong.** Every new file has the first history as a possible past once one walled file exists. So `add` would have to refuse every new file that lacks
the labels of all walls. Users would then always pass `--allow-missing-labels`, which also turns off the checks that have evidence.

**What was tried.**

- Refusing only while a walled file has vanished anywhere on the host misses the first history, in which the original stays. It would also refuse every new file for as long as a
  hold keeps a vanished file's document. Within the given directories, where the command reports that file, `add` does refuse.
- For a restricted caller and an unchanged name, the second history is a guess: the caller writes any bytes under a name to be tested. The gateway cannot see whether the walled
  file still exists, and to tell the caller its path or to refuse is to [reveal the name](../fixed/access/walled-writer-tests-file-names.md). Either answer lets something out of the wall. `add`
  gives the one that discloses only bytes which that caller already has, and could store with a plain put.

**Test.** `test_walled_file_that_is_saved_as_a_new_file_elsewhere_stays_hidden` in `tests/known_bugs/test_command_line.py`, marked
as expected to fail.
