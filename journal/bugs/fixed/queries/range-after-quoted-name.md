# A range after a quoted label name matched nothing

**Found by** a model tester.

**How it showed.** `"matter no":1040..1050` found no document labelled `matter no:1042`. Its
exclusion kept the document, a hold on it allowed the deletion, and a wall on it hid nothing.

**Cause.** A quote anywhere in an operand made its range literal, also if it enclosed only the name.

**Fix.** The range is lowered under a plain substitute name, and each label gets the quoted name
back. Passing the unquoted keyword to `expand_range` was rejected: it recognizes ranges of days and
open ranges only after a plain name, and text would match the values of `"401k":2018..2020`.
An invalid range is refused in a search and in a new wall. Stored walls and holds cover the range
and still cover the literal label.

**Cost.** A label with `..` in its value needs quotes around the value, as after any other name.

**Tests.** The three tests of ranges in `crates/sealdex-text/tests/quoted_names.rs`.

**With a space after the colon,** the query was a phrase and a range without a name, and silently matched nothing. A quoted name with a space
before a number is now refused with both spellings: `a_range_after_a_quoted_name_is_read_or_refused` in `crates/sealdex-text/tests/query_readings.rs`.
