# The page stores ambiguous labels, and keeps what a wall has hidden

Found by a model tester in Chromium.

| Fault | Fix |
|---|---|
| An upload with `client: omega` stored one odd label | The page asks `POST /v1/check-labels`, so that the rule exists only in Rust |
| The upload dialog kept a walled document's labels and its Replace button, and offered uploads to a user who had become read-only | Closing the dialog clears it. Its documents are polled like the hits, and hiding one cancels the prompt |
| The count included a hit of another page that had been walled since | A restricted caller's visible tab repeats the count when the log index has changed |

The repeated count is a search that nobody typed: servers and the audit log see it. It runs only for results of several pages, at most every 3 s, and
waits 30 times its own duration. Polling the IDs of all matches instead would grow with the result.

**Tests.** `test_upload_refuses_an_ambiguous_label`, `test_upload_dialog_drops_what_the_caller_may_no_longer_read`, `test_only_permitted_actions_are_offered`
and `test_count_drops_when_a_hit_of_another_page_is_hidden`.
