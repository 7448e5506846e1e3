# A container that is imported without its members is not searchable

Found by a model tester.

**How it shows.** Import only the line of a mailbox from an export. The container is `complete`, but no search finds its messages. To split it, upload the file.

**Cause.** The analysis says that the container was split, so the import expects the members in other lines.

**Not built:** splitting every imported container. An import through several gateways would then create members without their own labels before their lines arrive.
