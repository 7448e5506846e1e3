# Parsing the keywords of a new wall

## Problem

Setting a wall took two to five times the CPU that it did in `c8abd800`. To learn which grammar to store, `normalize_rule` computed whole coverages and compared them.
By the code, it listed the readings of each keyword about 20 times instead of 8.

## Changes

| Question | Before | Now |
|---|---|---|
| Is the keyword valid? | A whole `KeywordSet`, which was dropped, and then `check_denied_keyword` | Only the latter, with the one refusal that the former added |
| Does it need the current grammar? | Both grammars again | That check has both lists, and compares their lengths |
| May it have lost a symbol? | Two coverages | None if no spelling has a symbol, and otherwise one |
| Does its typed spelling hide more? | Two coverages | Only the parts that read the typed spelling, unless those differ |
| Has it a form that only searches have? | Eight parses | Two, or four if it is not normalized |

`shortcuts_of_a_new_rule_equal_their_definitions` in `sealdex-text` compares the second, third and fourth answers with the old definitions. Installing a wall still parses each keyword's frozen and current meaning, which is a third of the time.
A cache of coverages was not tried: each gateway installs a wall once, so it would help only the writer.

## Result

CPU seconds of the gateway for one `PUT /v1/walls`, in three runs of the three release builds side by side, on a machine with a load average of 70 to 120:

| Build | 4,000 labels of 249 bytes | 4,000 such as `Matter:M00001` | 1,000 phrases |
|---|---|---|---|
| `c8abd800` | 0.88 to 1.00 | 0.19 to 0.28 | 0.10 to 0.15 |
| Before | 1.83 to 2.13 | 0.59 to 0.92 | 0.15 to 0.24 |
| Now | 0.56 to 0.75 | 0.18 to 0.24 | 0.07 to 0.09 |
