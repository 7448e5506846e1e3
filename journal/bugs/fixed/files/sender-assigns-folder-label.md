# The sender of a message without `Received` can assign it a folder

Found by a model tester.

**How it shows.** A message in an mbox file has its sender's header `X-Gmail-Labels: Public`, and no `Received`. It gets `folder:public`, so a key or a group that is granted that label reads it. No other label field can be set.

**Cause.** `list_gmail_labels` in `sealdex-extract` trusts the header above the first `Received`, where a sender cannot put it. Without any, nothing separates the exporter's headers from the sender's.

**Fix.** Such a message also gets `unverified folder:public`, and a grant of a folder excludes that label. Ignoring the header would have let a draft or a sent message escape a wall or a hold on its folder.
The entries of members omit both labels, because an equal message would inherit only the one that grants. A caller whom only folders grant access has equal weights for all words in a ranking.

My first fix gave the message only `unverified folder:public`, which walls and holds match as a variant. A model tester showed that `-folder:privileged` then deleted or produced the sent mail of that folder,
which has no `Received` in Google's export. Changing the one use that grants is safer than changing all others.

**Test.** `test_header_of_a_message_without_received_grants_no_access` in `tests/known_bugs/test_families.py`.
