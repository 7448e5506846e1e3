# A refused move got the old client's label back after the advised command

Found by a model tester. It was a regression of [the links of refused moves](refused-move-loses-labels.md), and was never released.

**How it showed.** A file moved from `acme/` to `beta/`, and was refused for lack of the walled `client:beta`. After `add beta -k client:beta`, the next `--sync --delete` added `client:acme` to it.

**Cause.** The link left out only the labels that a rule had replaced at the time of the refusal.

**Fix.** The link is marked as that of a refusal. Along it, `copy_changes` leaves out an unprotected label if the new document has gained a walled or held one of the same name, which is what a refusal asks for.

**Other options.** Comparing with all labels of the new document would drop `tag:1` because someone has added `tag:2` since.

**Test.** `refused_move_does_not_regain_a_label_that_the_advised_keyword_replaces` in `crates/sealdex/tests/cli/sync_moves.rs`.
