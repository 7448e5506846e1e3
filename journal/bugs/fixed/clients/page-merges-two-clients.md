# The page merged two clients' files

Found by a model tester.

**How it showed.** It offered to replace `client:Akın`'s file with `client:Akin`'s, which left both labels on the second.
`client:İzmir Port` conflicted with itself.

**Cause.** The page compared labels with `toUpperCase`, and the gateway with case folding.

**Fix.** `POST /v1/directory-labels` also returns its labels normalized, and the page compares those.

**Other options.** JavaScript has no case folding, and an imitation would be a second definition of equal labels.

**Cost.** One request for each existing file that has labels, if labels are typed.

**Test.** `test_upload_compares_labels_as_the_gateway_does` in `crates/sealdex-gateway/web/tests/test_page.py`.
