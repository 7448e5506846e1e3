# An unverified address could sign in

Found by a model tester, with a mock provider.

## How it showed

The ID token had `email` and `groups`, and only `/userinfo` had `email_verified: false`. The account signed in, became the first
holder of the address, and got its wall exceptions. So did a token with Entra's `xms_edov: false`.

## Cause

The gateway asked `/userinfo` only for a missing name or missing groups, and the token's claims overrode that reply.

## Fix

It also asks if the name is the address and the token has neither claim, and refuses if any claim of either source denies the
verification. An address without any such claim is still accepted, because Entra sends none by default.

## Cost

One more request for such a sign-in, which fails if `/userinfo` does. No real provider was tested.

## Test

`an_address_that_any_source_marks_as_unverified_cannot_sign_in`.
