# The check of a container's visibility showed servers a wall, and was skipped during a rebuild

Found by a model review.

**How it showed.**

- A restricted get of a container searched for its members twice only if a wall hid them all, and not at all if it hid the container.
- While the index of an early release was rebuilt, a restricted source listing named an imported container whose members were all walled.

**Cause.** `is_document_visible` returned as soon as it knew the result. `exclude_hidden_containers` needs searches, which fail during a rebuild, so it
returned its input then.

**Fix.** Both searches always run. The scan that answers a listing during a rebuild applies the rule itself, and the exemption is gone.

**Test.** `visibility_of_a_container_takes_the_same_searches_whatever_a_wall_hides` in `crates/sealdex-client/src/tests/walls.rs`, and
`source_listing_hides_a_container_of_walled_members_before_the_index_is_rebuilt` in `crates/sealdex/tests/compatibility/reindexing.rs`.
