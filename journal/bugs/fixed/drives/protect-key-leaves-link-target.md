# `protect-key` leaves the plaintext key behind a symbolic link

Found by a model tester.

**How it shows.** The link becomes an encrypted file, and its target keeps the plaintext key, with exit status 0.

**Cause.** The command renames its output over the given path.

**Fix.** It replaces the link's target. It refuses a file with other hard links, which no rename can replace.

**Test.** `protect_key_encrypts_the_target_of_a_symbolic_link_and_refuses_a_hard_link`.
