# A phrase with a prefix of many Bates numbers exceeds the memory budget

Found by a model review.

**How it showed.** `"acme* page"` over a million numbers took hundreds of MiB that no budget counted.

**Cause.** The search kept an operand for each word of the prefix, with its own vectors, and every dictionary block that it had read.

**Fix.** Above 1,024 words, a `PrefixLookup` sorts the words by the hash of their entry and walks the dictionary once, 8,192 words at a time. It frees each
block that it has passed, and merges the lists that are inline in their entries into one. That list keeps the padded sizes and the padding positions of its parts, so the reads of other
lists still show no true length. A word whose list is not inline has dozens of occurrences, and keeps its operand.

With 250,000 numbers the search allocates at most 17.7 MB, of which the buffers of one round and one step do not grow with the prefix. Each word takes about 20 bytes and its own length.

**Options not taken.** A refusal or a charge by the number of stored words would show that documents behind a wall have them. Batches in the order of the word list
would read the dictionary several times, and show servers which entries belong to adjacent words.

**Tests.** `prefix_of_serial_numbers_takes_little_memory_for_each` and `merged_lists_of_a_prefix_give_the_answers_of_the_token_streams` in `sealdex-scheme`.
