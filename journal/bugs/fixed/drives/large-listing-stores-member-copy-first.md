# In a listing of over 30,000 new files, a copy of a new walled member can lack its label

A model found this while fixing [the same bug for smaller listings](copy-of-new-member-escapes-wall.md).

**How it shows.** A new archive in a walled directory and a copy of one of its members arrive together. The copy is stored without
the label if it is an edit, has the name or the bytes of a known file, or is an archive itself.

**Cause.** Files that an entry bears on are stored before the partitions of the other new files, which contain the archive.

**Fix.** The plan of those files is built first, as before. The protected containers of all partitions are stored after its moves and before any other
upload, so each partition of containers is planned twice.

**Test.** `tests/known_bugs/test_large_listings.py`.
