# A standby kept a person's older groups, and tokens that its source had revoked

Found by a model tester: the groups on real processes, the tokens by reading.

**How it showed.** Under an earlier release, a person gained a walled group between two backups. A standby that restored both kept her first groups without a warning, and her key passed the wall.
After `sign-on set` with unchanged settings, the source refused earlier tokens, but the standby accepted them after every restore.

**Cause.** A restore takes the later groups, but earlier releases stored no time, and a sign-in added one only with a change. The provider's token key had no time at all, and was ignored if the settings were equal.

**Fix.** A sign-in adds the missing time, and `sign-on set` records one for its key. A backup writes the earliest time for an entry that still has none: it is the last state of the earlier release, so it replaces what that release's backups installed.
If neither side has the time of a sign-in and the groups differ, the restore also warns, because two independent clusters look the same.
A token key that differs, and is later or of unknown order, gives the standby a new random key. Adopting the source's key could revive tokens if the clocks differ.

**Cost.** One more directory write at each person's first sign-in after the upgrade. A restore can sign everyone out. The unreleased directory format has the optional field `key_time`.

**Tests.** `crates/sealdex-gateway/tests/http/restored_sign_ins.rs`.
