# A writer outside a wall can remove its label in two requests

Found by a model review. **This is still open: no rule can keep such a writer from disclosing the content**.

**How it shows.** A put cannot drop a walled label, but a delete and then a put without the label can. The walled people then
read the document.

**Why no rule can prevent the disclosure.** The writer may read the document, and may store new documents without the label. Take two histories. In one, the
writer stores an edited copy under a new ID. In the other, they store a document with the same bytes that they got elsewhere and that no wall concerns. The gateway
receives the same requests, and must accept the second. So it accepts the first, which discloses as much as the delete and the put. Only a rule on the writer's own
puts stops this, and it exists: a key with `--require`, or a group with `--grant`, stores nothing without its label.

**Why refusing is wrong too.** Refusing only the same ID, the same bytes or similar text leaves the first history with a new ID and reworded text. The writer can read the document, so any function of it may be in a put.
The gateway would have to refuse every put without the walled label from everyone who may read one walled document. Then no lawyer of a walled matter could store a document of any other matter, which is the ordinary use.
The put is also no disclosure by the product: its content comes from the request, and the stored document stayed hidden until it was deleted.

**Rules that stop only the two requests,** considered and not built:

| Rule | Why not |
|---|---|
| Deleting a walled document needs the admin scope | Under `--everyone --except TEAM`, the team could delete none of its documents, and its `add --sync --delete` would fail |
| Remember the walled labels of deleted IDs | They would outlive the purge, grow without bound, and refuse an unrelated document that reuses a path, which shows that the path was walled |

They would help against a program that replaces documents by a delete and a put. Such a program should use a put or one batch, which are checked.

**Test.** `test_writer_cannot_remove_a_walled_label_in_two_requests` in `tests/known_bugs/test_access.py`, marked as expected to fail.
