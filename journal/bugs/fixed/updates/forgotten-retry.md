# A late attempt applied because the record of its retry was gone

**Found by** two model testers. An upload without a key waited for memory during 270,000 commands, and an import waited while 256 others finished. Both then
brought back a document that was deleted after their retry.

**Cause.** The deduplication window and the list of recent imports both answered "no retry" for a range that they no longer covered.

**Fix.** Both fail closed. `list_requests_after` returns an error for an evicted range, and the list of imports ends with an entry that has the highest evicted
index. So that slow requests still succeed, a change by query and a restore search for their repeat every second, and an import reads the list every 100 ms and keeps what concerns it.

Evicting the import with the lowest index would have needed no new entry, but a long import would leave the list as soon as it had entered it.

**Cost.** An update or upload without a key that spends over 262,144 commands in the gateway gets 503. Its digest is not known until its body has been read, so it cannot search meanwhile. The
setting `recent-imports` has one more kind of entry.

**Tests.** `attempt_older_than_the_window_applies_only_if_no_retry_has` and `import_whose_retry_has_left_the_recent_imports_does_not_undo_a_later_delete`.
