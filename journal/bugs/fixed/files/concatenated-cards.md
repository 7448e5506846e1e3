# Concatenated vCards were not decoded

Found by a model tester.

**How it showed.** From the second card on, quoted-printable names and escapes stayed raw.

**Cause.** `BEGIN` was not recognized after a byte order mark or on the line of the previous `END`, so the card counted as
plain text.

**Fix.** Both forms begin a card.

**Test.** `concatenated_cards_are_decoded` in `crates/sealdex-extract/tests/extract/markup_readings.rs`.
