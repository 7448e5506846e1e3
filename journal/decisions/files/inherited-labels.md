# What the entries of members record besides labels

**Problem.** Equal members share their entries, which had only the hashes of labels. An unverified label was left out, because a copy would have
inherited the label itself. And a removal from one member could not tell whether another still had the label.

**Decision.** Both are hashes with one bit inverted, which earlier readers take for no label. They are written from cluster version 11.

- An unverified label is recorded and inherited as such. Those of attachments are not, or one suspect message would restrict every message with its logo.
- A member that gets a label which an equal one has recorded marks it as shared. A removal still ends the inheritance, because that member is now a stored copy without
  the label. When a member leaves, the shared labels that are missing are recorded again, as unverified ones.

| Rejected without a run | Why |
|---|---|
| Searching for other holders at the removal | Servers would see a search for each relabeled member |
| Counting holders | Vanished and renumbered members keep their counts, so an admin could never end an inheritance |
| An entry for each container | A logo is in thousands of families. With 256 buckets, one removal in 256 would still end it |
| Restoring the label itself | It grants access, and may have been removed from all holders |

**Cost.** One more row for each labeled duplicate, and a lookup for each member that leaves. If a label was removed from all of several equal members and one
of them leaves, a later copy is restricted until someone removes its unverified label. Members that earlier releases or bulk imports have stored are not marked as shared.
