# An ordinary ZIP file was read as a DOCX

Found by a model tester.

**How it showed.** With a member `Word/Document list.txt`, members under `Worksheets/` or `media/`, all names and all dates
were lost.

**Cause.** `detect_format` compared prefixes without case, and the rules for the parts of a package then applied to every
member.

**Fix.** A package needs its content types or its declared OpenDocument type, or only the directories of a DOCX. A file
outside those directories is read like an attachment, and so is text under `media/`.

**What failed, and what remains.** Requiring a media type in every `mimetype` failed an existing test, so an empty one still
counts. Files beside a real package date nothing.

**Test.** `crates/sealdex-extract/tests/extract/archives.rs`.
