# A file named `=?UTF-8?Q?x?=` could not be stored

Found by a model tester.

**How it showed.** `add` and the Python client got 400 for such a file, and one failed file stops every `--delete`.

**Cause.** The fix of `journal/bugs/fixed/files/upload-loses-file-name.md` took each such name for one that the client had encoded.

**Fix.** The gateway accepts the name if the ID ends with it, which covers the page and curl. `add` and Python send it in `file_name`, so it works with any ID.

**Test.** `test_file_named_like_an_encoded_word_is_stored` in `tests/known_bugs/test_clients.py`.
