# Walls and holds missed variants of a label with an unusual name or punctuation

Found by a model tester.

**How it showed.** A wall on `401k:open` did not hide `401k:closed,open`, although one on `plan:open` hid `plan:closed,open`. One on
`client:acme` missed `client:«acme»`, `client:beta、acme`, `client:acme.`, `adverse client:beta,acme`, and values on two lines. So did holds.

**Cause.** Readings were derived only for names of letters, digits and `_-.` that start with a letter, and only at ASCII punctuation.

**Fix.** `list_label_readings` also applies its rules with any name that has a letter, and to the label with ASCII quotes and separators.
It keeps the results of the narrow rules, because a wider name moves the boundaries between items, and a stored wall would otherwise hide less.
A variant also loses its final period. Records of earlier releases get these terms when their runs are rebuilt.

**Cost.** Such labels have further terms, and a wall on `client:acme inc` also hides `client:acme inc.`.

**Test.** `typed_labels_select_exactly_and_protect_their_variants` in `crates/sealdex-client/src/tests/label_meanings.rs`.
