# Keyword recovery from recorded traffic

## Problem

A simulation suggested that a server with similar documents recovers most searched keywords from segment format 5, and 32% from format 6.
The goal was 5% after 30,000 searches of three keywords. `experiments/keyword-recovery` measures it on a running cluster;
`docs/reference/security.md` has the setup. I tuned the attack on seed 0 and report seeds 1 to 3.

## The attack

It links documents through repeated addresses, results and gets. Then it assigns keywords to s-terms by list length, search frequency and
overlaps, and x-terms by pair list sizes and their frequency. Shares of s-terms on seed 0, after 30,000 searches:

| Model of the overlaps | Format 5 | Format 6 with summed probes |
|---|--:|--:|
| None: lengths and frequencies only | 22% | 22% |
| Multinomial, hard assignments | 90% | 68% |
| Multinomial, soft assignments | 3% to 14% | 2% to 8% |
| Lift over independence, fitted by length quantile, soft assignments | 95% | 80% |

Which overlaps a server sees depends on both list lengths, and soft assignments probably amplified that bias until it was fitted.
The spread shows how much the figures depend on the attack: they are lower bounds.

## Defenses

| 30,000 searches | Keywords | S-terms | |
|---|--:|--:|---|
| Format 5 | 57% to 62% | 92% to 96% | recorded |
| Format 6, one sum for all required x-terms of a candidate | 40% to 42% | 83% | recorded |
| and list lengths padded to a power of two | 31% to 33% | 76% to 77% | edited recording |
| **A probe for each x-term, each in its own order** | 28% to 30% | 44% to 56% | recorded |
| and two gateways that cache outcomes and send dummies for repeats | 27% to 29% | 47% to 52% | edited recording |
| and one such gateway | 10% to 12% | 18% to 20% | edited recording |
| and padded lengths too | 7% to 9% | 8% to 17% | edited recording |
| Always guessing the three most searched keywords | 6% to 8% | | |

A summed probe puts one document's addresses for several keywords side by side, so links chain across keywords. Separate probes remove that.
They cost 15 bytes for each further x-term of a candidate, and 7% of the kernel's time on `firm` and 18% on `real`. I adopted them.

My first simulation of them shuffled each column but still let the attack link rows. That is the wrong experiment, since false links handicap
the attack; corrected, one seed rose from 24% to 29%.

An outcome cache helps only while a single gateway has never restarted or evicted, so I did not build it. **The goal is missed.** With this
distribution of searches, 5% is below a guess that uses no leakage at all. What remains is mostly repeated addresses, then frequencies and exact lengths.
