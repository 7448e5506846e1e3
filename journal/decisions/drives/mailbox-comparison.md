# Comparing a file's messages with a stored mailbox

**Problem.** A rotated mailbox that has also grown shares neither its bytes nor, on some volumes, a birth time with its document.

**Decision.** `mailboxes.rs` lists the IDs of the stored members with one search, and the keys of the file's messages with the
confined parser. `list_member_keys` discards the bytes, so the command spools no plaintext.

A mailbox that has moved with its bytes is not parsed. One that keeps its birth time is parsed only up to its eighth message: if one
of those is stored, it has grown in place. That also finds a rotation by `cp` and truncation, which keeps every birth time.

**Rejected.** `split_container` writes each member to a named file, which SIGKILL would leave. Comparing every changed mailbox would
parse all of a firm's mail twice each night.

**Cost.** A mailbox that is rewritten through a temporary file is parsed by the command too. Archives, members with hashed IDs and
the commands of restricted keys are not compared, and get a refusal where the comparison would decide.
