# Markup in a CDATA section of HTML was indexed as text

Found by a model tester.

**How it showed.** `M&uuml;ller` and phrases across tags were missed, and attributes matched.

**Cause.** The rule of XHTML was applied to all HTML.

**Fix.** Tags and entities in a section are rendered. A page with an XML declaration, a namespace or SVG also has the literal
reading.

**Cost.** Such a page is tokenized twice.

**Test.** `markup_in_a_cdata_section_is_rendered` in `crates/sealdex-extract/tests/extract/markup_readings.rs`.
