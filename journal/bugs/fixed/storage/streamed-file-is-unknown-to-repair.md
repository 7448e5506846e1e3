# An import acknowledged a large file that no scrub, `verify` or repair had seen

Found by a model tester.

**How it showed.** Each of three servers in turn damaged a block while an import ran. The import got 200, and its file gave 503 for good.

**Cause.** The packs of a streamed content entered the state only with their document, which can follow 128 GiB of input.

**Fix.** The pack writer lists each pack as soon as it is durable, for every kind of upload. The collection removes those that no document
gets.

**What remains.** The output of a merge is listed only when it is published. Its inputs stay until then, so no acknowledged data depends on
it.

**Test.** `streamed_content_is_verified_before_its_put_and_collected_without_one` in `crates/sealdex-client/src/tests/collection.rs`.
