# Who may use the last free space

**Problem.** A deletion frees nothing until a seal, a merge and a collection have written new files. With one reserve, a full disk refused those too.

**Choice.** A file must leave the reserve of its session's task (`DiskReserve`), so no message changes:

| Writer | Leaves |
|---|---|
| A seal, a merge or a collection | Half the reserve, for the log |
| An upload, an import, or the repair of an object that is not durable | The reserve: 1 GiB, or a twentieth of a smaller disk |
| A copy that no object's durability needs | Four times the reserve |

Small puts travel in the log, and their seals would use up the difference. So gateways probe the servers every 2 s, and refuse all puts and label changes
while too few have space for a durable object. Deletes then stay in the log, however large their batch.

**Rejected.** Letting the leader refuse updates would need it to tell puts from deletes, which it must not learn.

**Limit.** A merge whose output exceeds half the reserve still fails on a full disk. Collections of contents go on, and make room for it.
