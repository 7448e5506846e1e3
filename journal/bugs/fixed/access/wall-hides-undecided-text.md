# A wall on a nested proximity hides a text that does not match

Found by a model tester. **A new wall or hold on a nested proximity is now refused.** Stored ones stay in force, as described here.

**How it showed.** A key was denied a proximity of seven frequent words, over 14 software licenses. Two that do not match got 404, and an export omitted them. One of those was listed by a search in two of three runs.

**Cause.** Since [walls and holds get no extra steps](undecided-proximity-stalls-walls-and-holds.md), they cover each undecided text. One operand had no match in the window,
and the backtracking repeated that failure for every match of the other operands. A segment orders the operands by its own counts, so it can decide a text that the single record does not, or the reverse.

**Fix.** A window that 128 steps do not decide is searched for each operand alone first (`match_operands_first`). A text also gets the squared distance from its first window to its last, up to 262,144 steps.
I tried 50,000 random walls on proximities of 3 to 8 words with distances up to 200 on five licenses. Half had neighbouring words, and half the text's 15 commonest of three letters or more.

| Variant | Undecided without a known match | The tester's two cases |
|---|---|---|
| Before | 32 | both undecided |
| Only 262,144 more steps for nearly every text | 10 | one decided |
| Only the search of each operand | 18 | one decided |
| That, and a sixteenth of the squared distance | 6 | one decided |
| That, and the squared distance (chosen) | 4, all with eight words | both decided |
| That, and 1,048,576 steps for nearly every text | 2 | both decided |

**A wrong guess.** I first measured only the parsed query, and one case stayed hidden. A denied keyword that starts with a parenthesis also has a reading without any, and that one was undecided.
That reading is deliberate, for lists such as `(a|b)`, and can hide texts that the query does not match: it did in 8% of the trials. The documentation now says so.

**Rejected.** The same 262,144 steps for short texts too. They take about 4 ms, or three minutes for 50,000 texts of eleven words, which is the stall again.

**Cost.** A text that stays undecided takes more steps: 128 for each window, and up to 512 for each token between its windows. That is at most about 4 ms more for a text, so 50,000 long texts that all stay undecided take minutes.
The search over 50,000 short ones takes about 3 CPU seconds.

**What remains.** Any limit leaves some text undecided, and it must then be hidden and held. Eight occurrences of one word under a wall that needs twelve are enough, although a search for that query decides them.
A search and a get can disagree on such a text. Neither shows a match. Counting the occurrences would decide this example, but not competing prefixes or alternatives.

**Tests.** `operand_without_a_match_needs_no_extra_steps` and `long_text_with_expensive_windows_needs_no_extra_steps` in `crates/sealdex-text/tests/proximity.rs`.
The refusal: `a_new_rule_or_hold_is_refused_in_a_form_that_only_stored_ones_have` in `crates/sealdex-gateway/tests/http/grammars.rs`.

**The fix can also undo a decision.** A model tester constructed a query and a text of 32 words for which the search of one operand alone takes all the steps, where the plain search needed a few hundred.
That search now gets 400, and a wall hides the text. Of 2,461 random walls on licenses, none hid more than before, and 58 hid less. A share of the steps for those searches would end it, and was not built.
