# A wall's exception passed to another person after a change of the client ID

Found by a model tester.

## How it showed

After `sign-on set` with another client ID, another subject signed in with the address of a wall's `--except`, and read behind the wall.

## Cause

Entra gives a person another subject for each client, so holders of a name under another issuer or client ID were ignored.

## Fix

Every earlier holder counts. `wall list` and `wall set` warn of an exception whose name several people have had, with the IDs to
which it applies, and an admin transfers it by naming the new ID. That warning also shows exceptions that have already passed.

Ignoring earlier holders only for providers with pairwise subjects was rejected: a newcomer could still be the first to sign in there.

## Cost

If a change of the provider changes the subjects, an admin must name the new IDs in exceptions and in `--person` keys that need them.

## Test

`a_change_of_the_provider_passes_no_exception_to_another_subject`.
