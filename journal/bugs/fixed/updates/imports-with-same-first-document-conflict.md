# Two different imports with the same first document conflict

Found by a model review.

**How it shows.** An import in several chunks or batches fails midway once a later import with the same first document
publishes, and must be run again.

**Cause.** `indexer/import/fence.rs` recognizes the rerun of an import by its first document.

**Fix.** An import also registers how many documents it has read, whether its input has ended, and hashes of its first 4, 16, 64, ...
documents (`indexer/import/input_summary.rs`). It yields only to an import that none of these tells from its own retry. An identity from the
command line was rejected: a pipe has none before its end, and other clients would not gain.

**Cost.** Up to 70 more bytes for each of the 256 entries of a setting, whose earlier entries decode as before. Two inputs that agree in every
prefix that both have hashed still conflict, which applies nothing wrong.

**Tests.** `every_prefix_of_an_input_may_equal_it_and_other_inputs_do_not`, and `test_different_imports_with_the_same_first_document_both_apply` in `tests/known_bugs/test_imports.py`.
