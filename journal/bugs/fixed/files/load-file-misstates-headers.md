# The load file differed from the message's headers

A model tester found this.

**Symptom.** `TO` included `Delivered-To`. A forward had the `FROM`, `CC` and `BCC` of its attached message, and could lose its own `TO`. `SUBJECT` gained apostrophes.

**Cause.** The cells were the search fields, which merge all of those, and they were escaped like the cells of a CSV file.

**Fix.** A production parses the headers of each message from the bytes that it hands over, in a confined process. An attachment that is no message has the
cells of its message. No cell is escaped against formulas. Storing the headers at the upload would have needed a new format, and a reindexing for stored messages.

**Cost.** Each message of a production is spooled, and takes a parser process: 2,000 short ones took 5.1 to 6.4 s instead of 0.2 s, in a development build on
32 cores with a load average of 160. [Plain headers](../../../decisions/files/plain-headers.md) now need neither. An attachment whose message is not produced, and a file that only contains
messages, still have their search fields.

**Test.** `test_production_states_each_messages_own_headers` in `clients/python/tests/test_review.py`.
