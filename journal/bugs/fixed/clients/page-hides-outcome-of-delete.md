# The outcome of a delete was lost if its dialog was closed

Found by a model tester.

**How it showed.** A refusal, or "could not confirm", went into the closed dialog, or appeared on the next document. The list kept
its old count, and nothing showed progress.

**Cause.** `reader.js` wrote each error into the dialog, and searched again only after a success.

**Fix.** An outcome goes into the dialog only while that shows the same ID, and otherwise into a notice on the page with the ID.
An unknown outcome always gets a notice. Downloads do the same. The button and a notice show a delete in progress, and the search
runs again after every outcome.

**Cost.** One more search after a refused delete.

**Test.** `test_outcome_of_a_delete_is_shown_after_its_dialog_is_closed` in `crates/sealdex-gateway/web/tests/test_page.py`.
