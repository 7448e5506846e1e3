# `compact` returns without merging the shards below a split

Found by a model tester.

## Symptom

During small imports, a repeated `compact` returned 200 while deleted contents were still on the servers.

## Cause

The shards below a due split waited for it. `compact` dropped that split, whose inputs were newer than itself, and took the empty plan for the end. A run that did not fit into one merge with its newer neighbours was skipped in the same way.

## Fix

A compaction's plan leaves such a split out, and a run that must be rewritten goes alone if it does not fit. Running the split instead might never end under continuous imports.

## Test

`compaction_rewrites_an_old_run_whatever_newer_runs_are_due`.
