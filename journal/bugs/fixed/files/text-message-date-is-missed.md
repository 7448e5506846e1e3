# `date:` and `from:` missed a message in a `.txt` without a warning

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A cover sheet with `Date:` and no empty line hid the date of its message (a regression) | both were one header section, whose first date counts | `end_typed_headers` separates them if the sender or the date repeats |
| `Sent: 3/4/2014` gave no date and no warning | only `Date:` was checked | the same warning, unless the message is an attachment |
| An Outlook text with names but no address had no fields | `Format::detect` required an `@` | in a `.txt`, a `Sent:` line also suffices |

Indexing every `Date:` would not do: a member has one date of its own.

**Cost.** More files have a warning, and a hold on words covers them.

**Tests.** `a_cover_sheet_without_an_empty_line_does_not_hide_the_date`, `an_ambiguous_date_of_sending_gives_a_warning` and `an_outlook_text_without_an_address_has_its_fields` in `crates/sealdex-extract/tests/extract/typed_headers.rs`.
