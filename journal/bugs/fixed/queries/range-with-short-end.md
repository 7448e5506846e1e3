# A range whose ends have different forms counted through its last digits

Found by a model tester.

**Symptom.** `signed:2002-08-01..2003` returned only August 2002. `date:2002-08..12` returned nothing, and a hold on it
covered nothing.

**Cause.** Any range was first expanded as numbers after a common prefix, and `date:` accepted a value that is no period
whenever that expansion existed.

**Fix.** `date:` completes a second end of one or two digits from the first, as label ranges do, and refuses any other value
that is no period. A label range from a day or month to a year is refused.

**Rejected.** Changing `expand_range` itself would change what stored walls hide, so the check is beside it.

**Cost.** `date:1..5`, for labels that are no dates, gets 400.

**Tests.** `the_second_end_of_a_range_is_completed_or_refused` in `crates/sealdex-text/tests/query_readings.rs`.
