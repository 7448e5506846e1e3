# An ID token with another client's `azp`, a future `nbf` or an empty `sub` signed in

Found by a model tester.

**How it showed.** The provider had signed such a token for this audience and nonce. A group that was a JSON number was also
dropped, so its wall did not apply.

**Cause.** The library checks none of those claims, and `parse_profile` read only strings.

**Fix.** `check_token_claims` refuses these tokens. `nbf` may be five minutes ahead, for the provider's clock. A numeric group is its digits.

**Tests.** `an_id_token_for_another_party_or_time_or_without_a_subject_is_refused` and `a_wall_applies_to_a_group_that_is_a_number` in
`crates/sealdex-gateway/tests/http/credentials.rs`.
