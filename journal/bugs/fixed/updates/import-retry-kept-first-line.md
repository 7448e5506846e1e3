# An import and its retry both succeeded, and an ID kept its first line

**Found by** a model tester, with a gateway whose disk stalled just before the import's final command.

**Cause.** The import checked for a later attempt in one command, and logged its key in the next. In between, the retry published its first chunk again. It then saw the key as applied, and skipped the chunk with the last line.

**Fix.** With a key, the final command requires the version of `recent-imports` that the check saw, and repeats the check after a conflict. It fails while another attempt publishes chunks, also if a third has finished.

**Cost.** The final command is repeated when another import writes the setting first.

**Test.** `final_command_of_an_import_does_not_make_its_retry_skip_a_later_line`.
