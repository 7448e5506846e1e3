# A final comma turned `has:warning` into another label

Found by a model tester.

**Symptom.** `-has:warning, -tag:keep` excluded no unread file, and `-from:ann,` not the label `from:ann`.

**Cause.** The operand was dispatched on its name before the punctuation was removed, and only ordinary labels had the second
spelling.

**Fix.** The punctuation is removed first, the rest is lowered as usual, and the labels with the punctuation are added. That
also covers `-keep,` for a label without a name, `client:inc.,`, ranges, dates, and a final invisible character. The property
test then found `-$$$;`, which the first version had exempted as punctuation.

**Rejected.** A final period stays part of a term without a name, because abbreviations end so and labels match whole.

**Cost.** A term with such punctuation looks up one or two more keywords.

**Tests.** `final_punctuation_changes_no_label_or_field` in `crates/sealdex-text/tests/query_readings.rs`.
