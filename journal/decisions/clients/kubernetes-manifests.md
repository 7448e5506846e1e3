# Kubernetes manifests

`init` wrote only bundles, and three of their rules conflict with the usual StatefulSet: a server deletes `founder` before
it votes, no machine gets another's bundle, and an upgrade waits for each process to catch up. No option was run on a
cluster, so the choices rest on reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Who writes `founder` | The Secret, which is read-only and would bring the file back at every start. An init container that writes it to an empty volume, which cannot tell a first start from a lost disk. A Secret that the operator deletes, which exists while the servers already vote | A Job for each server, which ends before the StatefulSets exist. The bundle is the volume, with `server.json` mounted into it |
| StatefulSets | One for all servers: its single Secret would give each node every server's private key, and it has one zone | One for each process |
| Updates | `RollingUpdate`, which would restart all those StatefulSets at once, and has no probe for "caught up" | `OnDelete` with `upgrade status --wait`, and disruption budgets for drains |
| Secrets | In the file that is applied again, which would undo a key rotation and keep a copy of the master key | In the file of the first start, which is deleted |
| Liveness | `/health`, which would restart every gateway while `node accept-loss` needs one. A TCP probe, which the kernel answers for a hung process | None |
| Schemas | `k8s-openapi`, a large crate in every `--all-targets` build | `kubernetes-validate` from PyPI, whose strict schemas reject unknown fields |

The test also runs the Jobs' and the pods' commands as local processes, and empties a server's volume. That leaves
untested what only a kubelet does: nested mounts, `fsGroup`, DNS, and Landlock under a runtime's seccomp profile.
