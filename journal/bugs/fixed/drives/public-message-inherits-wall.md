# A public message inherits the wall of one walled copy

Found by a model tester.

**How it showed.** A circular was in a public mailbox and in one with the walled label `team:hr`. Its copy in each public mailbox that `add` stored later got `team:hr` too, so people behind that wall missed it.

**Cause.** A file inherits no label if an equal document has none. A member without a label has no file entry, so `add` saw only the walled copy.

**Fix.** Before a member inherits a label of another container, the gateway searches the members by the words of its name, which for a message has a hash. If an equal one has no protected label, the new one
does not inherit. A label that a request gave to an equal member itself is still inherited.

**Other option.** An entry for every member costs a row for each message. It is also wrong: the entries of members outlive them, so one would exempt copies after the public one was deleted.

**Cost.** One search for each member that would inherit, which was not timed. An equal file of an archive is found only under the same name.

**Test.** `test_public_message_inherits_no_label_of_a_walled_copy` in `tests/known_bugs/test_drives.py`.
