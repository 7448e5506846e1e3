# Which directories may be a vanished walled one

**Problem.** A directory with a protected rule is missing, and no marker or file shows a rename. Requiring its labels in every new directory
blocked them forever after a matter was closed. Requiring them only of new files without another label let a moved file, or an outer rule, end the requirement.

**Decision.** The first command that misses the directory records the change time of its nearest existing parent. A *candidate* is a directory
that was created until then, has no recorded file, and is no proven rename of another. Every file that arrives in it needs the labels,
and its entries stay unconfirmed, so it is still new in the next run. Only a rule for the directory itself, another value of the label,
`--allow-missing-labels` or the removal of the rule ends that.

| Rejected without a run | Why |
|---|---|
| The client's clock | A file server's differs, and birth times come from that |
| An entry for each candidate | A listing cannot tell new empty directories from old ones, and a candidate can be renamed again |
| Settling each rule whose directory ever had a document | It may have been emptied and then renamed |
| Only the directory's inode and birth time | A copy followed by a removal has neither |

**Cost.** On a volume without birth times, every new directory is a candidate until an admin removes the rule, as the message says. So is a
directory that was empty when the matter closed. A directory that leaves the drive, and returns from another volume after a run, is not recognized.
