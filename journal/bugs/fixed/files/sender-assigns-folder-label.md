# The sender of a message without `Received` can assign it a folder

Found by a model tester.

**How it shows.** A message in an mbox file has its sender's header `X-Gmail-Labels: Public`, and no `Received`. It gets `folder:public`, so a key or a group that is granted that label reads it. No other label field can be set.

**Cause.** `list_gmail_labels` in `sealdex-extract` trusts the header above the first `Received`, where a sender cannot put it. Without any, nothing separates the exporter's headers from the sender's.

**Fix.** Such a message gets `unverified folder:public`. That label has `folder:public` as a variant, which walls and holds match, but no grant and no search. Ignoring the header would have let a draft or a
sent message escape a wall or a hold on its folder. The entries of members omit these labels, because an equal message would inherit the label itself.

**Test.** `test_header_of_a_message_without_received_assigns_no_folder` in `tests/known_bugs/test_families.py`.
