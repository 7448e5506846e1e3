# What waits for `finalize`

**Problem.** Commit c8abd800 promises a rolling upgrade, but its cluster version gates only commands and the state. Records, settings and
the analyzer are encrypted, so no server can check them, and a decoder drops the trailing fields that it does not know. A gateway of that
commit would therefore strip a new field at the next label change, or derive the terms of a later analyzer by its own rules.

**Choice.** All changes of this release share version 11.

| What | Where it is enforced |
|---|---|
| Commands and the state | `ClusterState::check_version`, as before |
| Messages | The golden file of version 10 must stay a subset of the current encodings |
| Records, in an update or a run | `Cluster::check_record_versions`. `Details::get_min_version` names every field in a pattern, so a new one does not compile until it is classified |
| The active analyzer | `activate_current_analyzer` waits for the analyzer's cluster version |
| Any other format | Its writer asks `Client::has_cluster_version` |

**New clusters.** Founders start from a state without a version, and c8abd800 raised it to 10 with its first command. A new cluster would
then have needed `finalize` before any fix that has a new format held. Options:

- `init` writes the version into the founders' state. Rejected: a founder that another release formats would differ, and clusters that
  come from d5e956bc, which cannot go back anyway, would still need the command.
- A gateway finalizes when it finds no setting that c8abd800 writes. Rejected: this release writes the same settings, so a crash in between
  changes the outcome.
- Chosen: a state without a version accepts any known one, and a gateway proposes the latest on it. Servers propose in the earliest encoding
  that has their command, so that they never decide the version. A state of c8abd800 always has 10, and keeps it.

**Cost.** A cluster cannot be founded with a mix of this release and c8abd800. Before `finalize`, each record's details are decoded once more.

**Tests.** `tests/compatibility/fifth_release.rs` on the fixture of c8abd800, and `tests/cluster_versions.rs` of the client.
