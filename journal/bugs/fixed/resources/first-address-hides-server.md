# One unreachable address of a name hides its server

Found by a model review, by reading.

**How it showed.** If the first address of a server's DNS name drops packets, as an IPv6 address without a route may, no connection tries the second. It was shown in a unit test, not on a cluster.

**Cause.** One timeout of 1.5 s covered all addresses, which are tried in order.

**Fix.** Each address has its own timeout.

**Cost.** A connection to a server that is cut off fails after 1.5 s for each address of its name.

**Not changed.** A server with a DNS name listens on IPv4. If the name has only IPv6 addresses, it needs `--listen [::]:PORT`.

**Test.** `address_that_drops_packets_does_not_hide_the_next_one` in `sealdex-transport`.
