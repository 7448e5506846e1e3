# A late attempt that waited before its handler undid a later update

**Found by** two model testers. A put without a key reached a gateway that was cut off. The client retried elsewhere and deleted the document, and
the put then brought it back. The same happened to a released hold and a removed wall. It took an API key that the gateway did not know yet, or a request pipelined behind a get.

**Cause.** The attempt took its time and its log index when the handler started. Authentication and hyper's queue come before that, and the process is not
paused, so nothing showed the wait.

**Fix.** The socket wrapper gives each read a reception time. It advances only when the reader was waiting for input, or when a system call before a
response finds the socket empty. So a request in hyper's buffer, in the socket or in the listen backlog inherits the earlier time. The clock keeps its recent
samples, and maps that time to an index.

Rejected: sampling the index at each read, which puts two locks on the path of every search. Inheriting the previous request's time whenever no read was
pending would give 503 to a fast client's put, delete, put.

**Cost.** One uncontended lock for each read and write, and one `poll` before a response that took over 5 ms. Not measured.

**Test.** `no_route_applies_after_a_wait_during_which_its_retry_finished` delays every changing route at authentication, in both kinds of pipeline and at its barrier.
