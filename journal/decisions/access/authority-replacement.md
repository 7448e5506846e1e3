# Replacing the certificate authority

**Problem.** The only way to replace the authority was to restore a backup into a new cluster.

| Option | Verdict |
|---|---|
| New keys for every process | The log names a process by its key's fingerprint, in the membership, the witnesses and the audit chains. Each would need a command that renames it. Adding and removing a process already does that job |
| Certificates that are reloaded without a restart | Open connections would keep the old ones, so `retire` would have to close them. A rolling restart does that, and is already tested |
| **The same keys under a new authority, in three steps** | Chosen. No stored state or message changes |

The command runs offline and cannot see whether the restarts of the previous step have happened. If they have not, the first restarted process does not become ready, and nothing is lost.

A test restarts three servers and two gateways after each step beside imports, and none fails. Without `retire`, its last assertion fails: the old certificate is still accepted.
