# Equal birth times took a mailbox's labels, and made advice miss a move

Found by the planner's model, after thousands of histories in which the files of one day share their birth time.

- A compacted mailbox counted as a file from elsewhere, so its document moved to its backup. Its own messages now show that it continues that document.
- The advised command for one file did not find its move after an interrupted renumbering, nor that of a grown mailbox, so its labels stayed behind. The advice now has `--moved-from`.

**Test.** `MODEL_SEED_COUNT=30000` with `eventful_nights_with_faults_are_safe_and_the_printed_commands_converge`.
