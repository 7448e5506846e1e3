# The memory of stored records

## Problem

A request was charged for what it sent, and some routes for what they returned. But a request of 30 bytes can name a record of many megabytes, whose decoded words take ten times that.
About fifty places read records, and one of them, the hits of a search, reserved their memory.

## Options

| Option | Verdict |
|---|---|
| A reservation in each route | The route does not know the size, nor which containers the client will read. A new route would lack it |
| Charge the user's account for bodies | An upload may hold all of it, and then reads the version that it replaces: it would wait for itself |
| Fail with 429 or 413, as a body does | A stored document must stay readable and deletable under any budget, and a read often follows the request's commit |
| A sixth share of the budget | Every share is calibrated: less for requests refuses files that were accepted |
| Tie the charge to the record's bytes | A batch would wait for each record while it holds the others, and the tail would keep the charge of an unchanged record |
| **A second account for each user, charged where records are read** | Chosen |

## Design

- The router runs each handler as a request of its user. `get_documents` and each round of an update take the sizes from the runs' tables, and reserve for all their records at once, before the reads.
  After a wait they look the documents up again, so that the wait does not outdate the update.
- The accounts of records share the quarter of the requests' pool that a lone user's bodies leave. They do not lower what that user may hold for bodies.
- A charge above an account's maximum is clamped. If the account is full, one request of the gateway at a time may overdraw, and waits for no further records. So a request that holds some records and needs others always advances.
  Users take turns for the overdraft. After 30 s the reply is 429.
- A charge below 1/8,192 of the budget is not made, so large records do not delay ordinary gets.
- The indexing of runs without a segment is charged 256 bytes a pair, against half of the share of tables.
- The merges of those runs are planned on the latest catalog, and not on the snapshot's, which waits for their indexes.

## Result

The gateway's peak for 128 concurrent label changes of a file with 800,000 distinct values, under a budget of 2,048 MiB. It is killed above 4,096.

| Mechanism | Peak in MiB, for each run |
|---|---|
| None | killed within 8 s |
| Records are charged | 3,803, and twice killed after about 40 s |
| And the indexing of runs without a segment | 3,640; with concurrent seals, which came in between, 2,335 and 2,736 |
| And their merges do not wait for the snapshot | 1,198, 1,260 and 1,327 |

**Wrong guesses.** I expected the charge for records to suffice. A profile of page faults then had 43% in the indexing of the runs that the seals made, and I blamed its concurrency.
But up to 23 runs of dead versions stayed in the catalog, because a merge was planned only when the snapshot had loaded them all.

**Rejected:** indexing only the live records of such a run. The sets of walled documents are cached by run, so an older snapshot would use one that lacks a document which it still has.

## Costs

- The overdraft and the indexing are beyond the budget: the records of one request, and 15%.
- Under a budget of 2 GiB, a user's changes of records above about 2 MB run two at a time (calculated).
- A task that a handler spawns is not charged, and neither is the read of a container's own record by its marks. Exports and hits reserve their records themselves.

## The test of every route

`tests/known_bugs/test_route_limits.py` sends each operation of `/openapi.json` concurrently to a gateway with a budget of 256 MiB, which it kills at 384. An operation without an entry fails it.
Routes that change the cluster's members or keys get only requests that are refused. The indexer is off, because merges have their own tests.
