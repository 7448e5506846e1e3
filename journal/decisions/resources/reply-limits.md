# The largest reply to each call

**Problem.** A server is untrusted, but any reply could have 256 MiB, and an encoded byte can take 32 bytes in memory.

| Option | Why not |
|---|---|
| A smaller frame for all | Posting lists and fragments need large replies |
| A limit on bytes for each request alone | A reply to a search may be large, and could still consist of empty strings |
| A bounded type for each list | Every new list would have to remember it |

**Choice.** `Request::get_reply_limits` has two numbers for each request, in a match without a default arm. The transport refuses a longer
frame before it allocates. The decoder counts the bytes outside byte strings, which bounds the number of elements of all lists at once.

**What remains.** The reply to a search, to a server's peer and to a request for commands may still fill a frame with one byte string. The
commands inside an authenticated proposal are decoded without the second limit.
