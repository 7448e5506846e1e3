# An unread download makes another user's large upload wait without end

Found by a model tester.

**How it showed.** The upload got neither 200 nor 429, and that user's later uploads waited behind it until the download was
closed.

**Cause.** `MemoryAccount::reserve` has no timeout, and asks for up to the share of a lone user, which is unreachable while another
holds memory.

**Fix.** An upload that would not fit even without its user's other requests leaves that user's queue, and gets 429 after 30 s of that in total.

**Option not taken.** A timeout on the whole wait would refuse uploads that are only queued behind their user's own scans, whose OCR takes minutes.
That wait still has no timeout: it ends with the user's own requests.

**Cost.** An upload that needs nearly all of a user's share gets 429 while other users keep holding memory. It used to wait for a moment without them.

**Tests.** `waiter_for_the_memory_of_other_users_times_out_and_is_overtaken` and `waiter_for_the_memory_of_its_own_user_does_not_time_out` in `sealdex-client`, and
`test_upload_gets_a_reply_while_another_user_does_not_read_a_download` in `tests/known_bugs/test_limits.py`.
