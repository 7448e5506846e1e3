# An import did not recognize a retry that took another path

**Found by** three model testers. A late import undid a delete if the first wall was created before its retry, and the retry of a finished import then got 409. A key of 1,000 lines
was accepted for 1,500. An atomic import that adopted an equal one recorded no key. A request of an interrupted `sealdex import` overwrote a rerun that used other gateways.

**Cause.** Segments, checked batches and atomic imports each had their own record of retries, and the caller's rule chose among them. All three needed an equal request, but the command divides
its input by the number of gateways.

**Fix.** All three paths use `ImportFence`, with the same fingerprint and the same final command. A batch checks the fence after it has read its documents, and its guard covers the rest.
An update that adopts an equal one logs its key. Two rules need no equality:

- An import gives way to every later import once its client has disconnected, and to every import that began during a pause of 1 s of its gateway.
- After such a pause, an update without a key is refused unless the tail shows that none of its documents was written since it arrived.

**What was rejected.** The general rule "never replace a version that was written after the arrival", for every attempt:

- A deleted document leaves no trace after a seal, and a gateway can miss the updates of a seal. Failing on each such gap would fail any long import on a busy cluster.
- Two concurrent label changes of one document would give 503 to one of them. Ordering a put before the other write is right only if that write read nothing, which the log does not record.

I first also refused a put whose client had disconnected. The manual promises that such a put applies, and equality is reliable for it.

**Cost.** An import in batches, an atomic one too, logs four more commands, two of which write a setting. Two concurrent imports in several batches with the same first document conflict, as chunked ones did.
An import whose client closes its sending half fails if another import begins meanwhile, [unless it is atomic](disconnect-drops-atomic-import.md). The key of a restricted import from before the upgrade may get 409.

**Tests.** `late_import_undoes_no_delete_whichever_way_it_and_its_retry_are_stored`, `key_of_an_import_covers_its_whole_input_before_and_after_the_first_wall`,
`import_whose_client_has_closed_replaces_nothing_that_a_later_import_wrote`, `request_that_waited_during_a_stall_replaces_nothing_that_another_request_wrote` and `attempt_that_adopts_an_equal_request_records_its_key`.
