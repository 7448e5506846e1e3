# An expanded attached message has the date of the outermost one

A model tester found this.

**Symptom.** It is found, sorted and produced with that date, also in `DOCDATE`.

**Cause.** `inherit_envelope` replaces the date, so that a wall or a hold on a period covers no less than before the expansion.

**Options.** A record has one own date for each member. A second member for the other date would make it a file with several
members, which a deletion by query treats as uncertain. Nothing was built.

**Test.** `test_attached_message_keeps_its_own_date` in `tests/known_bugs/test_families.py`.
