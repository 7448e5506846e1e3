# Visio, XPS and Pages files are produced as their internal parts

A model tester found this.

**Symptom.** A production had no usable native of them.

**Cause.** Every ZIP file that no parser knows was an archive.

**Fix.** Packages in the Open Packaging Conventions, iWork files and EPUB files stay whole. One that is stored as a container
stays one. In an archive, its stored parts stay beside it.

**Test.** `document_in_another_zip_format_stays_whole` in `crates/sealdex-extract/tests/extract/splitting.rs`.
