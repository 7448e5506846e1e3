# The page's selection holds versions, and the gateway checks them

**Problem.** The selection was a set of IDs. An export searched again without the filters and chose the representative
of each group again, and a label had no condition. So a colleague's change, or none at all, put an unseen or privileged
document into the archive.

**Decision.** A selected hit is an ID, the ETag that the list showed, and the IDs of its hidden copies.

- An export sends the whole displayed search, and `etags`. The gateway refuses before the first byte unless the archive
  has exactly those versions, in the snapshot that it exports.
- A label first repeats the search for the selected `ids`, and checks that each copy still equals its hit. Each `PATCH`
  then has the checked version in `If-Match`. The hit is last, so it shows the label only if its copies have it.
- A changed hit stays selected, and is refused, until the reviewer selects it again or deselects it.

| Option | Why not |
|---|---|
| Only ETags, without the search | A relative is unchanged when the match that brought it in leaves a filter |
| Only a check by the page | A change between that check and the export still goes out |
| Export the representatives without `deduplicate` | The manifest loses the copies and their custodians |
| Read the ETags of hidden copies with the page, or at the tick | The second was built. It also notices a new label on a hidden copy, but its reads show servers which documents are copies, without any action |
| Deselect changed hits automatically | A second click would export fewer documents than the reviewer believes |

**Facets.** With families or without duplicates, they counted the results, while a filter narrows the matches. Filtering
the results instead would make the counts equal, but `custodian:bob` would then lose each document whose representative
is Ann's, and `tag:responsive` each unlabeled attachment. So facets count matches, and the heading has both numbers. A
range of days did not make a bar exact, because `date:` also finds the label `date:2002-08`; an open range of the facet's
own field does.

**Cost.** An export reads each selected record twice. A label takes one more search, or two with copies. With either
option, the count takes one more search. A label that a colleague adds to a hidden copy is not reported while the copy
still matches, and such labels are not displayed either. A gateway of the previous release refuses the new fields.
