# Who rebuilds the fragments of a replaced disk

**Problem.** Repair ran only for an object that was no longer durable. On 40 servers, seven replaced disks got nothing, and the eighth made the servers encode all 15 TB again and the gateways
read 43 TB. An added server stayed empty.

| Option | Transfers for one disk at 15 TB (calculated) | Needs |
|---|---|---|
| Servers encode again, gateways verify (the existing repair) | 15 TB read, 44 written, 44 read | nothing |
| Servers rebuild one fragment, and check it against a hash in the layout | 15 TB read, 1.1 written | a new layout and fragment format, and a migration that reads everything |
| **Gateways rebuild one fragment from the authenticated object** | 15 TB read, 1.1 written | one kind of session |

The third moves the same bytes as the second, through 8 gateways instead of 40 servers: 5.6 hours at the default rate, against 4.3. It reuses `VerifyLayout`, so no server can make a wrong fragment count.

**A file of an earlier incarnation.** A server never overwrites a key, and keeps a file while any of its incarnations is listed. Letting the write adopt or rename an equal file was rejected: a second
gateway could move it under a session that then closes, and its deletion could be ordered before the first one commits. Instead the gateway compares the file and lists the new incarnation, or clears the
index first. That costs a second command for each object, and keeps the rule that only a file which was fsynced is ever listed.

**Added servers.** One more server seldom raises `k` (40 to 43 servers all have 14), so a new encoding would write 44 TB and free nothing. `reed-solomon-simd` does not promise that more parity leaves the
earlier parity unchanged, so the gateway encodes both and compares. I expected a change whenever the parity count passes a power of two. It does not for 2 data fragments with 2 to 5 parity fragments. It does with more data than parity fragments, which no writer chooses today.

**Not done.** The servers still repair objects that are not durable or are far below the present `k`, because that must work without a gateway and is urgent.
