# `compact` waited a minute for a transition that nobody started

**How it showed.** `request_in_the_socket_buffer_of_a_paused_gateway_does_not_undo_a_delete` failed once: a `compact` took 55 s, and ended right after the first periodic purge had committed a command.

**Cause.** Since `2111df3c`, a transition ends with the catalog that it has loaded, not the latest. A publication during it started no transition of its own, and a snapshot that was already current did not advance, so none
started before the next command. That follows from the code and fits the times; the failed run had no trace of it.

**Fix.** A transition that ends behind the latest catalog starts the next.

**Test.** `publication_during_a_transition_is_adopted_without_a_further_command`.
