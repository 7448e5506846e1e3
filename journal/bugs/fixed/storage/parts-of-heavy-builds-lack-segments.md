# Passes and parts of a heavy merge or import stay without segments

Found by a model review.

**How it showed.** By reading: under a small memory budget, runs of a merge in passes or of a divided import could stay without segments, so every gateway indexed them in memory.

**Cause.** A build made segments below `min_segment_pairs` only if it split its own input. Passes and parts are divided before the build, which saw a light input at its final depth.

**Fix.** A build also gets the weight of its whole seal, merge or import (`BuildTarget`), and makes segments if that is too heavy for one build. A merge counts only documents that are not deleted.

**Cost.** Servers search those smaller segments, and see what they see of any.

**Test.** `light_parts_of_a_heavy_import_or_merge_are_not_indexed_in_memory` in `sealdex-client`.
