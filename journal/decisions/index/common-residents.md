# One set of resident keywords for all segments

## Problem

[Buckets](cross-tag-buckets.md) left keyword recovery at 23 to 28%. A [breakdown](../../measurements/joint-keyword-recovery.md) found the largest remaining source: each segment took its own commonest keywords, so one
near the last rank was resident in a random subset of the 16 segments. That subset is a 16-bit fingerprint, visible in its scans and in its probes, and it joined the two.

## Options

| Option | Recovery, three seeds | Outcome |
|---|---|---|
| Each segment's own keywords | 23.5; 28.0; 22.8% | |
| Probe a keyword in every segment if any large one lacks its list | 28.6; 30.9; 23.9%, simulated | Built, then removed |
| Store the keywords near the last rank both ways, and decide for each search | not measured | Residency would depend on the plan in every hot loop |
| Keep the set in the log | not measured | A build would wait for a commit halfway, and purged keywords would stay in it |
| **A build adopts an existing segment's set** | 17.6; 22.4; 15.9% | Kept. No change of format, and no cost in a search |
| That, and padding up to 8 times | 14.8% at worst, simulated | 119% more probes, and longer lists |

**Wrong guess.** I landed the decoy probes before the simulation had finished, because they obviously remove the fingerprint. They do, but the segments in which an s-term is resident scan the next term, and that
token joins the x-term to its list just as well. The decoys then only added addresses.

A set that never changed would leave a new common keyword on the servers for good, and one that only grew would fill the gateways. So ranks below `K / 2` are always resident and ranks from `4K` never.
A keyword that a segment lacks is not carried on, so a purge leaves no digest behind.

## Left

Gateways that import into an empty cluster at the same moment have no segment to follow, and each chooses for its first builds. The experiment has one gateway, and does not measure that.
The goal of 15% is missed. List lengths and the frequencies of searches alone give 13 to 15%.

[One resident set](resident-set.md) has since replaced this.
