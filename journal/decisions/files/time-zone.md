# One time zone for the dates that state none

**Problem.** A sent MSG has only an instant, so a message of the evening in New York had the next day. Office files state their creation in UTC too.

| Option | Result |
|---|---|
| The gateway's own zone | Gateways could disagree |
| A setting that applies to new files | After an upgrade, reindexing starts before an admin can set it. All stored files would keep UTC |
| Apply the zone in each search | The date index has one day for each document, and holds and walls would change their meaning at once |
| Extract the stored files again after a change | It repeats hours of OCR for a change of some bytes |
| **A setting, and records that list their dates without a zone** | Chosen |

A record with such dates has the terms `M:zoneless-dates` and `Z:NAME`. Each gateway searches for those with another name and rewrites only their records: at once after a change, and then at most every 5 seconds while the log advances.
That also covers uploads and imports that overlap with a change. A cluster without the setting makes no such search. Servers see that search, and which records are read again.

**A wrong guess.** That pass was to cover imports and restores too. A model tester imported a message into a cluster with another zone: until the next pass, `date:` missed it, a key that denied
its day could read it, and a hold on that day let it be deleted. So both now apply the zone to each record before they store it.

An instant (`Z`, `-0000`, MSG) can change its day. A local time without a zone keeps its day and changes its instant. The program contains the IANA database, so gateways agree.

**Holds.** A new day could leave a held period, so the record keeps every hold that covered it, as after reindexing. Walls follow the new day, since only an admin can change the zone.

**A trap.** Reindexing keeps a stored date that the parsers no longer find, which would have kept the UTC date beside the new one. It now compares dates in the stored record's zone.
