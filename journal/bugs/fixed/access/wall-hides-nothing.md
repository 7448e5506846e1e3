# A wall on a field, a date or a phrase hid nothing

Found by a model tester.

## How it showed

`wall set --deny from:counsel@example.com` succeeded, and the walled key read that sender's message. So did `to:`, `name:`,
`date:`, `project falcon` and `falc!`, although a search for each argument found it.

## Cause

A denied keyword was only ever one label or one word.

## Fix

A denied keyword, and each item of a list, is also parsed as an argument of `search`, and hides what that finds. Exclusions in it
are dropped. Stored keywords are in lower case, so `AND` and `NOT` cannot be kept: they are refused unless the wall hides more anyway.

## Rejected

- Refusing these forms: `from:ann` and `project falcon` are also valid labels, and stored walls would still hide nothing.
- Hiding every document with all words of a phrase: a wall on the label `board minutes` would hide much of a collection.

## Cost

A wall on a keyword of several words, such as `board minutes` or `third-party`, is a phrase search, once for each gateway and
segment. An update by a caller behind it reads the versions that it replaces, unless the resident index rules out one of the words.

## Test

`a_wall_hides_what_a_search_for_its_keyword_finds`.
