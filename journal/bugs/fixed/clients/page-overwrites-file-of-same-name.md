# The page reported a file as saved that it had overwritten

Found by a model tester.

**How it showed.** Two selected files were named `letter.txt`. After Replace, the report said that both were saved, but only the
second existed.

**Cause.** Nothing compared the IDs of one upload. The first put had the stored bytes and left the ETag unchanged, so the second
passed its condition.

**Fix.** Files that share a name in one selection are all refused with that reason, and stay in the form.

**Other options.** Saving the first would be an arbitrary choice, and could replace the stored file with the wrong one.

**Cost.** None.

**Test.** `test_upload_refuses_files_with_one_name` in `crates/sealdex-gateway/web/tests/test_page.py`.
