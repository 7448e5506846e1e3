# A chain in the wrong order failed only after it had installed old settings

Found by a model tester.

`restore *.backup` sorts Monday before Sunday. It got 400, but Sunday's hold and tombstones stayed, also after the corrected command.

**Cause.** The gateway saw the second file's generation only after the whole first file, whose protections must precede its documents.

**Fix.** The command sends the manifests of all files first, and the gateway checks their order before anything else. A generation in the plaintext header was rejected,
because a backup reveals only its size.

**Cost.** 16 bytes for each document and file are sent twice. A chain with a pipe, and an HTTP client that omits the manifests, still get the late check.

**Test.** `chain_in_the_wrong_order_installs_nothing`.
