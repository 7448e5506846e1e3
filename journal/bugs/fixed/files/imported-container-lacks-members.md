# A container that is imported without its members is not searchable, and nothing says so

Found by a model tester.

**How it showed.** Only the line of a mailbox was imported from an export. The import succeeded, but no search found the messages.

**Cause.** The analysis says that the container was split, so the import expects the members in other lines.

**Fix.** The product cannot tell a forgotten line from one that was omitted on purpose, so it reports and does not split. Each reply has `incomplete_containers`: the request's exported
containers with fewer stored and deleted members than their `member_count`. `sealdex import` counts those again after its last batch, and fails with their IDs.

| Other option | Why not |
|---|---|
| Split every imported container | An import through several gateways would create members without their own labels before their lines arrive |
| Split at the end of a request | No request knows that an import has ended. A split could also revive a member, or drop the walled label of one, whose line was omitted on purpose |
| Refuse the line | That is decidable only in an atomic import |

**What remains.** An import that is resumed with `--start-line` checks only the lines that it sends. The interrupted command says so if an earlier container lacked members.

**Tests.** `test_import_reports_a_container_until_it_has_all_members` and `test_import_command_fails_only_if_no_batch_has_a_member` in `tests/known_bugs/test_imports.py`.
They replace an expected failure that required the split.
