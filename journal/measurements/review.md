# Term reports, PST files and large mailboxes

An optimized test build of `sealdex local` with 4 gateway threads and its data in tmpfs, on a shared machine with a load average of 90 to 140. So times are upper bounds.

## A report

1,000,000 texts of 60 consecutive words from court opinions, with 20 custodians, on one server. The 100 terms were 30 words, 15 prefixes, 20 phrases, 20 of `w/5`, 5 of `NOT w/5` and 10 with `?`. They had 905,739 hits in 581,945 documents.

`sealdex report --group-by custodian` took 0.94, 1.03 and 0.82 s. The hits and unique hits of all 1,851 rows equal those of a Python script that tests each text. Real texts are about 15 times as long, and were not measured.

## A PST file

The Enron sample of the npm package `pst-extractor` (14 MB) gives 71 messages and 70 attachments, and libpff lists the same numbers, also of messages in each folder. An OST file of that package is stored with a warning.
No file of Outlook 2002 or earlier, and none over 14 MB, was available.

## A large mailbox

An mbox of 1.41 GB with 26,000 messages, on three servers: about 55 messages a second, each with a parser process. `add` was stopped after 50 s, and the gateway killed after 4,020 members. After a restart it finished by itself with exactly 26,000,
and the stored file equals the original. The gateway's peak RSS was 0.63 GB before the kill and 1.36 GB at the end.

An mbox of 3.5 GB with 700 messages took 58 s over HTTP, with a peak RSS of 0.59 GB. So memory does not follow the file's size. The attachments of both compress well and have no text. Nothing above 4 GiB was tried.

## A mailbox of 20 GB

A generated mbox of 20.0 GB with 46,781 messages, of which 4,679 have a binary attachment that compresses about four times and has no text. `add --expand-attachments`, three servers, `memory_budget_bytes` of 4 GiB,
a test build, tmpfs and a load average of 120 to 300 on 32 cores. One run. The gateway was killed after 25,687 members and restarted, and the same `add` went on by itself.

| Step | Seconds |
|---|--:|
| Hashing and sending | 65 |
| Storing the file | 65 |
| The first 25,687 members | 300 |
| After the kill: sending again, storing the file again, and skipping the stored members | 330 |
| The other 25,773 members | 395 |

It ended with exactly 51,460 members, and the stored file has the SHA-256 of the original. The peak anonymous memory, sampled twice a second, was 2.4 GiB in the gateway, 0.3 GiB in its parsers, 0.5 GiB in a server and 18 MiB in `add`.
With the default budget of a 125 GiB machine, a 3 GB mailbox took the gateway to 1.4 GiB and still rising. I suspected a leak, but in the large run it stayed near 1.3 GiB from 9,000 to 25,000 members.

Not changed:

- A retry stores the file a second time, for about 100 s, until the put finds that it has applied. The servers then delete that copy. Skipping it needs a put that can compare a request without its content.
- The bar is full once the file is sent, and a count of members without a total follows. A total needs the split's position in the container's record.
- `add --sync` after an interruption reports the file as unchanged, and leaves the rest to the gateways. Plain `add` resumes at once.
- The split of an unexpanded mailbox now decodes and hashes each attachment, for the rules for copies. That cost was not measured by itself.
