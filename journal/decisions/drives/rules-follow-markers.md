# Rules follow markers and identifying content

**Problem.** A rule is stored under a directory's source, and only an admin removes one. A rename copied it to the new path if enough
files had moved there. So an empty directory lost its rule, and a directory that took another's path got both.

**Decision.** `rule_moves.rs` alone decides, for all renames at once and from the rules that existed before the command.

| Case | Outcome |
|---|---|
| The only marker of a path is in another directory of the drive | A rename. The marker is rewritten after its rules have followed |
| That directory is outside every drive | It keeps its drive. The outer drive ignores its entries, and refuses other files at its old path |
| The new path has a rule of another directory | Its files fail until an admin removes one rule |
| The new path is the old one of such a refused rename | Its files fail without that advice, because the rule is still needed |
| All birth times differ | No rule follows. The files fail until the directory has a rule |
| A directory with a protected rule is missing | [Its candidates](vanished-rules.md) need its labels |

The rule at the old path stays, so an entry under `left-rules:` records that its directory has left. The same entry is written when
a complete listing finds a directory with documents gone and no new one, so that a closed matter blocks no later night. Earlier
releases never read that path.

**Rejected.**

- Moving rules needs the admin scope, which a nightly key may lack, and a wrong guess would remove a wall.
- Advice to remove the rule and to state the arriving one again goes stale: after the first such command in `3→4, 2→3, 1→2`, the next
  message would name the wrong labels.
- An equal rule elsewhere as the sign that a rule was followed fails for two directories with one label.
- A marker in every directory with a rule would register a drive for each.

**Cost.** Shifted directories need an admin, once for each. A walled directory that an earlier release saw renamed or removed has no
entry, so new directories without a rule fail until its rule is removed.

With this, the probes and the safety check, an unchanged `add --sync --delete` of 100,000 files under 21 rules took 2.00 to 2.70 s
(median 2.42), and on c8abd800 2.10 to 3.11 s (median 2.40): five alternating runs of release builds, with a load of 95 on 32 cores.
