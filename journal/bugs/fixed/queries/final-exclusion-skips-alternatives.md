# A final `AND NOT` excluded only from the last alternative

Found by a model tester.

**Symptom.** `lease OR rent AND NOT tag:privileged` returned the privileged leases, and a deletion took them. With `NOT`
alone it did not.

**Cause.** The manual had two rules that conflict here: a final exclusion applies to every alternative, and `AND` is tighter
than `OR`. The parser chose by the spelling.

**Fix.** The form is refused with both placements of the parentheses. So is `a but NOT b`, which required the word `but`.

**Rejected.** Applying the exclusion to every alternative was the first plan. It silently changes `a AND NOT x OR b AND NOT
y` for programs that follow the precedence, and appending `AND d` to such a query would add results.

**Cost.** Such queries get 400.

**Tests.** `a_final_exclusion_after_or_and_and_is_refused` in `crates/sealdex-text/tests/query_readings.rs`, and
`no_match_of_a_final_exclusion_is_in_the_result` in `crates/sealdex-client/src/tests/query_properties.rs`.
