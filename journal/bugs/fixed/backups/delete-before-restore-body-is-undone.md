# A delete just before the body of a restore did not last

Found by a model tester.

**How it showed.** A document that was deleted between a restore's `100 Continue` and the first bytes of its body returned.

**Cause.** The restore read the backup's header before it began its import, which is what tracks deletes.

**Fix.** It begins the import first, as `POST /v1/import` does. So a file that is no backup now costs a seal before it is refused.

**Test.** `delete_between_the_interim_response_and_the_body_of_a_restore_lasts`.
