# XML whose root is an HTML element loses its attributes

**Status.** Open. A model tester found it; b6d62bf has it too.

**Symptom.** An .xml file has no declaration, a root such as `table`, and embedded HTML. Its attribute values are not found.

**Cause, by reading.** `is_html` selects the HTML reader alone, whatever the extension. 6fcbd73 reopened it for these roots.

**Test.** Those in `tests/known_bugs` with the marker `xml-table-read-as-html`, which are expected to fail.
