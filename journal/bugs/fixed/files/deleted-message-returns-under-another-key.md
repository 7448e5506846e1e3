# A deleted message returns if a replacement gives it another key

A model tester found this.

**Symptom.** A message is deleted, and an upload or `add --replace` replaces its container. The message is stored again, without a warning, if it
has another `Received` header. `--sync` skips it.

**Cause.** A deleted message was found under another key only by its exact bytes.

**Fix.** While the file lacks a deleted message's key, each form of that message stays deleted.

**Test.** `test_deleted_message_stays_deleted_under_another_key` in `tests/known_bugs/test_replaced_members.py`.
