# Servers saw two sizes of one text list

**How it showed.** By reading the code, before segment format 9 was released. Format 8 showed one padded size of a list for given texts. Format 9 showed a second after the upgrade,
after a change of the resident set, and where a label spelled a resident word.

**Cause.** It had other padding factors and smaller encodings, of which two referred to the resident lists.

**Fix.** Every list has the bytes and the factor of format 8 again. [The decision](../../../decisions/index/one-size-for-each-text-list.md) has the cost and the alternatives.

**Tests.** `lists_have_their_padded_sizes_of_format_8` and `reads_depend_neither_on_the_resident_set_nor_on_a_label_that_spells_a_word`.
