# The size of a rewritten pack in the log

**Problem.** The exact size identifies deleted uploads. But the collection needs it: a pack's dead bytes are its size minus its live bytes. The options were
compared by reasoning.

| Option | Flaw |
|---|---|
| The padded size alone | padding looks dead, so every `compact` rewrites every such pack, and `status` never shows 0 dead bytes |
| Rounding down | hides small deletions from `compact`, and joined packs can exceed an object |
| An encrypted size in the pack's entry | a new format of the state |
| The padded size, and the exact one from the pack's directory (chosen) | each gateway that collects reads each directory once |

The previous release adds the sizes of the packs that it joins, and reads up to that many bytes for a directory. A sum of padded sizes can exceed the joined
object, so the padding waits for cluster version 11. From then on, a join logs its own padded size if that is smaller. The stored bytes in `status`
include this padding, which is at most an eighth of a rewritten pack above 2 KiB.
