# A production lists each Outlook recipient twice

A model tester found this.

**Symptom.** The load file has `Bob Ray <bob@firm.example>; Bob Ray` for one recipient. So did all 577 rows with a `TO` from six public PST files.

**Cause.** `Item::extract_headers` adds the recipient table, and the display lists as alternatives. `LoadFile::add_row` prints both.

**Fix.** The load file has [the item's own headers](load-file-misstates-headers.md). Where it falls back to the search fields, a cell omits a repeated address,
and a name that only repeats that of an address.

**Test.** `test_load_file_has_each_recipient_once` in `tests/known_bugs/test_outlook_items.py`.
