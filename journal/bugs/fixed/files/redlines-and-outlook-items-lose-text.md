# Long matches in a redline, uncompressed RTF bodies and ANSI folder names were missed

Found by model testers.

| How it showed | Cause | Fix |
|---|---|---|
| `best w/50 terminate` missed a file in which "best" is a tracked deletion | Only 25 words around each change were indexed in its original reading | A changed part is indexed whole in the version before all changes, which can double its text |
| An Outlook item with an uncompressed RTF body had only a warning | The library trusts a size that the format says to ignore | Such a body is read to its end |
| The folder `Wysłane` of an ANSI PST file became `folder:wys3ane` | Each name's encoding was guessed alone | It has the code page of the item in it |

A stored file gets these when it is stored again.

**Tests.** `tracked_changes.rs`, `mail.rs` and `pst.rs` in `crates/sealdex-extract/tests/extract`.
