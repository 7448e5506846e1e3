# Idle connections take all file descriptors

Found by a model tester.

**How it showed.** Under `ulimit -n` 1,024, one client's idle connections left `/health` without an answer, and parsers could not start.

**Cause.** The limit of 32,768 connections ignored the limit on descriptors.

**Fix.** Connections get at most half of the descriptors, and near that the oldest close.

**Cost.** Under a hard limit below 65,536, a gateway keeps fewer connections.

**Test.** `connections_take_at_most_half_of_the_file_descriptors` in `connection/slots.rs`.
