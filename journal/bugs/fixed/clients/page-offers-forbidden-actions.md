# The page offered actions that got 403

Found by a model tester.

**How it showed.** A person who read everything and wrote one matter was offered Delete and Replace for other matters. Upload and
Delete stayed after her write scope was removed.

**Cause.** The page knew only the widest scope, and only from the time when it loaded.

**Fix.** `GET /v1/documents/{id}` has an `Allow` header, from the caller's rule for writing. The page offers Delete and Replace
only if it lists `DELETE`, and [follows changes of rights](../access/page-keeps-walled-text.md).

**Cost.** Each such read also evaluates the caller's rule for writing. This was not measured.

**Test.** `test_only_permitted_actions_are_offered` in `crates/sealdex-gateway/web/tests/test_page.py`.
