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
