# `local` kept unencrypted copies of both master keys after `protect-key`

Found by a model tester.

**How it showed.** With `next-master.key` present, both files were protected and the cluster restarted. The gateway's bundle kept both keys in plaintext.

**Cause.** `update_copies` compared files, so it took the plaintext copy of the next key for another key that an operator had put there.

**Fix.** It compares the decrypted keys of files that differ. A copy that it cannot decrypt still counts as another key.

**Test.** `local_cluster_protects_its_copies_of_both_keys`.
