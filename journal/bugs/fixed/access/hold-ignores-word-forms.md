# A hold or a wall accepted forms of searches and ignored them

Found by a model that gave 205 spellings of the new query forms to holds and walls, and compared what they covered with the search. It was never released.

**How it showed.** All of these were created without an error.

| Query | The search found | The hold or wall |
|---|---|---|
| `"trade secret~"` | `trade secrets` | covered only the exact phrase |
| `lease~` | every form | the wall hid nothing |
| `*:*`, `+*` | every document | the hold covered none |
| `amt:-5..5`, `amt:1.5..10`, `+amt:1..` | the range | the wall missed `amt:5` |

**Cause.** Word forms, `*` and wide ranges belong to no stored grammar, which was assumed to refuse them. But it reads some spellings as punctuation, and a denied keyword
that is no valid search counts as a label.

**Fix.** `check_storable_forms` lowers each operand of a new hold or denied keyword both as a search and as a stored query, and refuses a difference. That also covers later extensions of searches.
Stored holds and rules keep their meaning.

**Rejected.** A check for `~` alone was written first, and missed the other rows. Storing the forms needs a new grammar, which would freeze the table of endings.

**Tests.** `new_hold_or_rule_with_a_form_of_searches_is_refused` in `crates/sealdex-text/tests/foreign_operators.rs`, and
`test_hold_and_wall_with_a_form_of_searches_are_refused` in `tests/known_bugs/test_queries.py`.
