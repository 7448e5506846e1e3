# Walled text stayed on an open page

Found by a model tester.

**How it showed.** After a new wall hid an open document, its text, excerpt and labels remained until the next search.

**Cause.** The page noticed the change at its status poll, but hid only the sidebar. A caller who was restricted already polled
nothing.

**Fix.** A visible tab asks for `/v1/identity` every 3 seconds. The reply has `rights_digest`, a hash of the caller's rules for
reading and writing, and the page loads its results and its document again when that changes. The hash is keyed with a key of the
cluster and includes the caller's name, so it is equal on all gateways, and useless for guessing a wall's labels or comparing two
people.

**Other options.** `restricted` alone misses a second wall. The version of the access directory changes at every sign-in. Reading
the displayed documents again at each poll would fill the audit log with reads that nobody made, and show them to servers.

**What it does not cover.** A change to a displayed document itself, such as a new label that a wall denies, needed its own
fix: see `journal/bugs/fixed/access/open-document-gains-walled-label.md`.

**Cost.** One request and one audit record every 3 seconds for each visible tab, which reach no server. A caller can tell when
their own rules change.

**Test.** `test_wall_removes_displayed_documents` and `test_rights_digest_depends_only_on_the_callers_rules` in
`crates/sealdex-gateway/web/tests/test_page.py`.
