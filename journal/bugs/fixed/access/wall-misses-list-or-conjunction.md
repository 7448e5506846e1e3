# Some walls on lists and conjunctions did not protect a document

Found by a model tester.

**How it showed.** A wall on `m&a:6|7` or `"matter no":1040..1050|1060` hid no second value. One on `client:acme "project falcon"` missed the
variant `client: acme`. Under one on `secret "project falcon"`, a writer could remove the label `secret`.

**Cause.** Lists continued only the names that `split_label` accepts. `list_covering_queries` widened only single terms.
`build_compound_query` took only terms with a colon for labels.

**Fix.** Lists continue any name. A wall widens each term of a conjunction with the function that holds use. Every term but the words of
a phrase counts as a label (`LabelSelection`).

**Cost.** Under a wall on a conjunction of words, a writer's updates read more records.

**Tests.** `a_wall_on_a_list_or_a_conjunction_hides_each_value_and_its_variants` in `crates/sealdex-client/src/tests/label_meanings.rs`, and
`neither_a_writer_nor_a_restore_takes_a_document_out_of_a_compound_wall` in `crates/sealdex-gateway/tests/http/wall_labels.rs`.
