# A file with the name and the birth time of a removed one destroys its document

Found by a model tester.

**How it showed.** Two `letter.txt` were created in one clock tick. After the first was added and removed, a plain `add` of the second replaced its document.

**Cause.** Matching took a name and a birth time as proof of an edited move.

**Fix.** Such a pair needs a synchronized directory, replaces content only with `--delete`, and fails if it would carry a label.

**Test.** `name_and_birth_time_alone_replace_no_content_and_carry_no_label` in `crates/sealdex/tests/cli/sync_safety.rs`.
