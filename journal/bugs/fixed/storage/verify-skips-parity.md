# `verify` passes wrong parity fragments

Found by a model tester.

## Symptom

Two servers' `files` directories were swapped. The second `verify` found nothing, and a tolerated loss then lost the data.

## Cause

`verify` read only `k` fragments and avoided quarantined servers. A fragment's checksums do not cover its holder.

## Fix

`verify` checks every fragment against the authentic object. A wrong one schedules the audit of every object of its server, and the status does not count that server for those objects meanwhile. A failed audit no longer forgets its object. The fragment format is unchanged, since stored fragments would need this check anyway.

Cost: `verify` reads the parity too.

## Test

`verify_fails_until_wrong_parity_fragments_are_repaired`.
