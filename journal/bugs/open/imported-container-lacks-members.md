# A container that is imported without its members is not searchable

Found by a model tester.

**How it shows.** Import only the line of a mailbox from an export. The container is `complete`, but no search finds its messages. To split it, upload the file.

**Cause.** The analysis says that the container was split, so the import expects the members in other lines.

**Not built:** splitting every imported container. An import through several gateways would then create members without their own labels before their lines arrive.

**Also considered, and not built:**

- Splitting, at the end of a request, a container that still lacks members. No request knows that an import has ended: `sealdex import` divides the
  lines among gateways and batches by the hash of each ID. A split could also revive a member, or drop the walled label of one, whose line was omitted on purpose.
- Refusing such a line. That is decidable only in an atomic import, which `sealdex import` uses up to 96 KiB, so it would pass the test and miss real mailboxes.

**A possible fix.** Each reply names the imported containers that have fewer members than their `member_count`. The command line checks those again after
its last batch, and fails with the command that uploads each file.
