# A denied keyword, or the advice of its refusal, left one of its terms visible

Found by two model testers. A property test then found `1042,1077`, which was read as one number.

**How it showed.**

| Keyword | Result |
|---|---|
| `matter:1042 or 1077` | Refused, and both advised walls left `matter:1077` visible |
| `client:acme or privileged, client:beta` | Accepted, and `privileged` stayed visible |
| `client:acme and/or matter no:7`, `client:acme & client:beta`, `(client:acme not project falcon)` | Accepted, and `client:acme` stayed visible |

**Cause.** The readings of a keyword and its refusals were separate lists of cases. Nothing compared what an accepted keyword names with what it hides, so each new case left a gap beside it.

**Fix.** `query/denied_terms.rs` splits a keyword at everything that can join terms: list separators, `or`, `and`, `not`, `&`, `+`, `/` and the start of a label.
A term without a name is also a value of the name before it. Between two labels, each of the last six word boundaries can end the value and start the name, so unknown connectors such as `as well as` need no list.

- Every label, address and date among those terms is hidden, in addition to the earlier readings. So a stored keyword hides no less than before.
- A new keyword is accepted only if its queries cover those of each term. This compares queries, not spellings, so a reading that the parser lacks gives a refusal.
- The refusal lists the quoted whole and every term, which together cover all readings.

**Rejected.** Hiding every term: `subject:sale or lease` would hide each document with `lease` (`journal/bugs/fixed/access/wall-on-label-hides-its-words.md`).
Refusing `client:Smith & Jones`: such names are common, and a program that ignores the 400 installs no wall at all.

**Not terms.** The operands of a proximity search, what follows `not`, and a word that only narrows a label, as in `privileged client:acme`. `client:acme "project falcon"` remains a search for both: splitting at quotes was tried, and ended these compound walls. After a label and a comma, a term is a value, or `client:smith, john` would hide the word `john`.

**Cost.** An unquoted `client:smith & jones`, also a stored one, hides `client:smith` and `client:jones` too, as it did with a comma, and `to:smith and jones` the mail to either. A new `terms and conditions` needs quotes.

**Tests.** `crates/sealdex-text/tests/denied_terms.rs`. Its property test builds 2,000 seeded keywords from known terms, follows each refusal's advice, and requires that every term is hidden.
