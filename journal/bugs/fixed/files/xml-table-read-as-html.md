# XML whose root is an HTML element lost its attributes

Found by a model tester.

**How it showed.** An .xml file had no declaration, a root such as `table`, and embedded HTML. Its attribute values were not
found.

**Cause.** `is_html` selected the HTML reader alone, whatever the extension.

**Fix.** Such a file is XML if it is named so, or if the page is in a CDATA section. The XML reader adds the HTML reading.

**Test.** `crates/sealdex-extract/tests/extract/exported_mail.rs`.
