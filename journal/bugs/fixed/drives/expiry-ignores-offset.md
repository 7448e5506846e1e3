# An expiry's UTC offset was ignored after a fraction of a second

Found by a model tester.

## How it showed

A key with `"expires": "2027-01-09T19:01:38.817293+09:00"` worked nine hours too long. Without the fraction it got 400.

## Cause

`humantime::parse_rfc3339_weak` stops reading at a `+` after a fraction.

## Fix

The fraction is removed first, since only seconds are stored. Every offset but zero then gets 400. The offsets of stored keys are lost.

## Test

`an_expiry_with_an_offset_is_refused`.
