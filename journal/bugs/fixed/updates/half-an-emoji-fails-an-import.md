# Half of an emoji fails an import

Found by a model tester.

**How it shows.** JavaScript writes `\ud83d` for a text that it has cut inside an emoji. That line failed the import, with a hint about commas.

**Fix.** After a syntax error, `request/surrogates.rs` replaces the unpaired surrogates of `text` fields with U+FFFD, and the JSON is parsed again. Valid input pays nothing.
In any other string one is refused by name, because a replacement [merges IDs](invalid-utf16-merges-ids.md).

**Rejected.** Deserializing `text` as bytes accepts surrogates, but also raw control characters, and does not work inside a batch's tagged operations.

**Test.** `unpaired_surrogate_is_replaced_in_a_text_and_refused_in_a_name`.
