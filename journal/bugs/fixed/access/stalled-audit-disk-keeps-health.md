# A gateway whose audit disk hangs stays healthy

Found by a model tester, in the unreleased [wait for the audit log](audit-records-can-be-lost.md).

**How it showed.** With the file system of `audit/` frozen, each request failed after 30 s, but `/health` stayed at 200, and later updates still applied without a durable record.

**Cause.** Only a write that returned an error made the gateway refuse requests.

**Fix.** The gateway also refuses requests and `/health` while any record has waited 30 s. It compares that record's deadline with the clock. A flag that the waiting request sets
would stay unset if its client disconnects first.

**Cost.** Each request takes the buffer's lock once more. Updates that arrive in the first 30 s of a stall still apply, and get 504. A record that is written after the stall has the status of the operation, not that 503 or 504.

**Test.** `stalled_write_refuses_requests_even_if_no_request_waits_for_it` in `sealdex-gateway`.
