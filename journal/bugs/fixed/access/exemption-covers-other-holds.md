# A restore's exemption from one hold also freed a version from its other holds

Found by a model review.

**How it showed.** A restore placed two holds and failed. A document under the first was then labelled into the second, and the rerun replaced its content.

**Cause.** One exemption listed all holds that the restore placed, and all versions that any of them covered.

**Fix.** The versions are grouped by the holds that cover them, and each group is exempt from those only.

**Test.** `version_is_exempt_only_from_the_holds_that_covered_it_before_the_restore`.
