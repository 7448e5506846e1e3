# Three readers keep one guess, and lose the other reading

Found by a model tester. **This is still open.** None gives a warning, and the third release misses them too.

| How it shows | Cause | Fix to try |
|---|---|---|
| A message in a text export has no `from:` and `date:` after a line such as `Attached are the drafts:`, or after an empty field `Original Path:` | `introduces_quotation` in `mail_syntax.rs` takes it for a quoted message | Let a `Message-ID` or a form feed outweigh the colon |
| `$500` misses the CSV record `Retainer $500,120,350` | `is_sentence` in `delimited.rs` reads one amount | Index both readings |
| The outlined stamp `PX 42` is not found | `discard_noise` in `recognition.rs` needs a certain word of three letters | Let two certain short words count as one |

**Tests.** Three in `tests/known_bugs/test_files.py`, marked as expected to fail.
