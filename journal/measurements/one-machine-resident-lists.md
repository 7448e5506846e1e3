# One machine, with resident lists

The segment format and the `day` mix changed, so the [earlier figures](one-machine-verified.md) no longer applied.
For each of the seeds 9741 to 9743, each commit's
`scripts/benchmark-local.sh` loaded a new cluster. The generator of `da85954` then ran these in order, each with a warm-up of 2 s,
and the commit's own `experiments/peers` followed. No run was discarded.

```sh
sealdex bench run --seed ${SEED}0 --mix firm --concurrency 256 --duration 8
sealdex bench run --seed ${SEED}1 --mix day --rate 3000 --duration 10
sealdex bench run --seed ${SEED}2 --mix day --concurrency 256 --duration 8
```

| | `da85954` | `fab3d6f` |
|---|---|---|
| Wait for the host, s | 0.7; 3.6; 0.9 | 1.2; 0.8; 2.0 |
| Checked answers, all runs | 2,920,850 | 1,484,550 |
| Import, s | 13.5; 15.3; 18.8 | 15.3; 13.7; 13.9 |
| `firm`, closed loop: gateway cores | 4.11; 4.53; 4.29 | 1.84; 1.81; 1.79 |
| Gateway CPU, µs a search | 70; 94; 79 | 45; 58; 56 |
| Server CPU, µs a search | 7; 10; 8 | 13; 19; 20 |
| Search p99, ms | 7.3; 9.2; 8.0 | 9.9; 13.6; 13.9 |
| `day`, closed loop: gateway cores | 5.39; 5.53; 5.50 | 2.03; 2.06; 2.08 |
| Server cores | 1.34; 1.50; 1.47 | 1.42; 1.63; 1.66 |
| Search p99, ms | 10.6; 11.6; 11.4 | 27.4; 36.1; 40.7 |
| Update p99, ms | 16.0; 18.7; 17.4 | 41.7; 53.8; 61.4 |
| `day` at 3,000: gateway cores | 1.71; 2.09; 2.17 | 1.63; 1.76; 1.79 |
| Server cores | 1.46; 1.54; 1.57 | 1.58; 1.78; 1.89 |
| Search p50, ms | 1.37; 1.55; 1.70 | 1.32; 2.02; 2.19 |
| Kernel, searches a second: `firm` | 104,985; 99,063; 103,337 | 136,127; 141,640; 116,078 |
| `common` | 11,743; 10,065; 11,596 | 6,868; 7,426; 7,063 |
| `real` | 268,564; 254,807; 277,786 | 62,643; 61,269; 61,291 |
| Kernel on `firm`: p50, µs | 6.0; 6.3; 6.2 | 6.0; 5.8; 6.9 |
| p99, µs | 67; 71; 65 | 32; 30; 38 |

- `firm` regressed in the gateway, by 23 to 36 µs a search, while the servers' time halved. The kernel on one segment accounts for
  at most 3 µs; its median is unchanged and its p99 doubled. These runs took no profile, so the rest is not located.
- At 3,000 a second, `day` uses as many cores as before: the gateway's increase cancels the servers' decrease.
- One run had an update p99 of 113 ms while its search p99 was 4 ms. It was not investigated.
- `fab3d6f` ran 12,890 to 17,352 `firm` searches per CPU-second here, and `e88d43a` 16,980 to 18,662 on another virtual machine.
  Only alternated runs are comparable, and 0.1.0 was not run again.
- The two commits read slightly different keywords from the opinions: 1,861,167 pairs against 1,852,169.
