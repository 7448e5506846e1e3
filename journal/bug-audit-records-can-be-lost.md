# The audit log can lose its last records

Found by a model review. **This is still open for searches, gets and updates**.

**How it showed.** SIGHUP lost the last records, and a power failure all that the kernel had not written. While the disk failed, requests beyond 64 MiB
of records were served and only counted.

**Cause.** `audit.rs` wrote in the background without fsync, and the gateway did not handle SIGHUP.

**Fixed.** A second thread syncs the files every 200 ms, so that a slow fsync does not stop the writes. SIGHUP shuts a process down like SIGTERM, unless
`nohup` ignores it. An admin request or an export is answered after its record is synced, or after 5 seconds. With a full buffer, new requests get 503.

**Cost.** An fsync for each admin request and export. A gateway whose disk keeps failing stops serving after about 350,000 requests.

**What remains.** A crash loses the other requests of the last 200 ms, and a power failure those of about 400 ms. The only fix is to make each of them wait for
a group fsync, as the admin requests do. That puts the gateway's disk on the path of every search, which otherwise touches none. I did not try it.

**Tests.** `records_survive_a_write_error_and_a_full_buffer_refuses_requests` in `audit.rs`, `an_admin_request_and_an_export_are_in_the_audit_log_before_their_reply`,
and `test_audit_log_has_the_last_search_after_sighup` in `tests/known_bugs/test_access.py`. There, `test_audit_log_has_the_last_search_after_sigkill` is marked as expected to fail.
No test shows the fsync, which needs a real power loss.
