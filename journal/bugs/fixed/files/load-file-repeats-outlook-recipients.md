# A production lists each Outlook recipient twice

A model tester found this.

**Symptom.** The load file has `Bob Ray <bob@firm.example>; Bob Ray` for one recipient. So did all 577 rows with a `TO` from six public PST files.

**Cause.** `Item::extract_headers` adds the recipient table, and the display lists as alternatives. `LoadFile::add_row` prints both.

**Fix.** A cell omits a repeated address, and a name that only repeats that of an address. That also holds for stored items, which a change of the parser
would not. A recipient that has an Exchange name in the table and an SMTP address in the transport headers still has both, because they may be two people.

**Test.** `test_load_file_has_each_recipient_once` in `tests/known_bugs/test_outlook_items.py`.
