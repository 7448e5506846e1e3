# An exported message file without its analysis became an ordinary file

Found by a model tester.

**How it showed.** A script dropped the field `analysis` of an export. The line of an expanded EML file was then stored as one document, and a walled
reader downloaded it with its walled attachment.

**Cause.** The import refuses such a line by its media type, from a list that lacked EML, MSG and PST files.

**Fix.** A file whose line has an extraction without any word is tested as an upload would be, and refused if it is a container. A longer list
would still miss an earlier release's container, whose media type its import chose.

**Test.** `test_exported_message_file_without_its_analysis_is_refused` in `tests/known_bugs/test_imports.py`.
