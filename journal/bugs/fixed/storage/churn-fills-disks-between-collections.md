# Replaced files filled the disks between two collections

**How it showed.** `disk_use_stays_bounded_under_churn_without_compaction` failed: after 200 MB of replacements, a server held 190 MB instead of at most 32. The soaks had short purge deadlines, and so collected every few seconds.

**Cause.** Collection ran only by the clock, hourly by default. Merges had freed replaced contents before they moved into packs.

**Fix.** It also runs after uploads of a quarter of the stored bytes, so an import of any size causes only a logarithmic number of marks. A mark keeps the contents of the tail and of open sessions,
so uploads count only once they are sealed and their sessions are closed. Otherwise the last burst would stay until the next hour.
