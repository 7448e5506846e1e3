# An upload changed a file name with a literal percent escape

Found by a model tester.

**How it showed.** `tax10%0Deduction.txt`, uploaded as the ID `17`, was stored with a carriage return in its name.

**Cause.** The gateway decoded `%22`, `%0D` and `%0A` unless the ID spelled the name. Clients write `"` and a literal `%22` alike.

**Fix.** The form has an optional field `file_name`, which the Python client sends if the name is ambiguous. Without it and without
a matching ID, only `%22` is decoded, and not in a name with another escape.

**Other options.** Decoding nothing brings back the worse fault: a hold on `name:vega` misses `The "Vega" memo` from curl.

**Cost.** A plain form with a literal `%22` as its only escape, under another ID, still gets `"`, and one with a real line break keeps
`%0A`. An older gateway refuses the new field.

**Test.** `clients/python/tests/test_file_names.py`.
