# Journal

How each design was chosen and each bug was found, with the options that failed. An entry describes the code of its time;
the manual in [docs/](../docs) describes the current code. A file's name states its subject. Add each new file to its list.

| Directory | Has |
|---|---|
| [decisions/](decisions) | One file for each design decision: the problem, every option with its figures, and the choice |
| [measurements/](measurements) | Benchmark runs, comparisons and audits |
| [bugs/open/](bugs/open) | The cause of each known issue, and what was tried. The [known issues](../docs/known-issues.md) list them. Move a file to `bugs/fixed/` with its fix |
| [bugs/fixed/](bugs/fixed/README.md) | The symptom, cause, fix and test of each fixed bug, with a list of its own |

`decisions/` and `bugs/fixed/` have a directory for each area:

| Area | Covers |
|---|---|
| `access` | API keys, sign-on, walls, holds and the audit log |
| `backups` | Backup, restore and export |
| `clients` | The command line, the Python client and the web page |
| `drives` | Adding and synchronizing directories |
| `files` | Parsers and OCR |
| `index` | The encrypted index: segments, resident lists and text lists |
| `log` | Consensus, old disks, the authenticated log and key rotation |
| `project` | The architecture, the code's layout and the test tools |
| `queries` | The query language and the analyzer |
| `resources` | Memory, threads, connections and fairness |
| `search` | The path of a search through a gateway |
| `storage` | Objects, placement, repair, merges and purges |
| `updates` | Retries, conditional updates and imports |

## Decisions

### access

- [Checking access in the commit](decisions/access/access-at-commit.md)
- [Enforcing API keys on stateless gateways](decisions/access/access-control.md)
- [The audit log: when a record is written, and how a loss shows](decisions/access/audit-log.md)
- [Replacing the certificate authority](decisions/access/authority-replacement.md)
- [Keys, groups and walls](decisions/access/directory.md)
- [Conditional updates, labels and holds](decisions/access/holds.md)
- [People in the directory, and labels that walls protect](decisions/access/people.md)
- [Parsing the keywords of a new wall](decisions/access/rule-parsing.md)
- [Rules that callers share](decisions/access/shared-rules.md)
- [What a sign-out revokes](decisions/access/sign-out-sessions.md)
- [Walls and exclusions](decisions/access/walls.md)

### clients

- [Client commands](decisions/clients/client-commands.md)
- [The export archive, and the page's replacements and sign-out](decisions/clients/export-archive-and-page-updates.md)
- [Kubernetes manifests](decisions/clients/kubernetes-manifests.md)
- [The page's selection holds versions, and the gateway checks them](decisions/clients/page-selection.md)
- [One implementation for the synchronous and the asynchronous Python client](decisions/clients/python-async-and-transfers.md)

### drives

- [Where the cluster records the files of a drive](decisions/drives/file-entries.md)
- [A first `add` of millions of files](decisions/drives/large-listings.md)
- [Comparing a file's messages with a stored mailbox](decisions/drives/mailbox-comparison.md)
- [One check between every plan and the cluster](decisions/drives/plan-check.md)
- [What a restricted caller may store about drives](decisions/drives/restricted-callers.md)
- [Rules follow markers and identifying content](decisions/drives/rules-follow-markers.md)
- [Shared drives](decisions/drives/shared-drives.md)
- [Synchronizing by recorded entries](decisions/drives/synchronization.md)
- [Which directories may be a vanished walled one](decisions/drives/vanished-rules.md)

### files

- [Record format 4 and analyzer 5](decisions/files/analyzer-5.md)
- [Containers and members record their history](decisions/files/container-history.md)
- [Splitting a mailbox or an archive into files](decisions/files/container-splitting.md)
- [One document for each member of a container](decisions/files/containers.md)
- [Imports copy containers, and own what they leave pending](decisions/files/copied-containers.md)
- [Attachments as documents](decisions/files/families.md)
- [Text extraction](decisions/files/file-extraction.md)
- [File formats, OCR and parser isolation](decisions/files/file-formats.md)
- [One set of fingerprints for every form of a message](decisions/files/fingerprints.md)
- [Starting parser processes](decisions/files/fork-server.md)
- [What the entries of members record besides labels](decisions/files/inherited-labels.md)
- [A replacement matches all members before it writes](decisions/files/member-matching.md)
- [A pending change excludes everything else](decisions/files/pending-changes.md)
- [Headers for a load file without a parser process](decisions/files/plain-headers.md)
- [PST files and large mailboxes](decisions/files/pst.md)
- [Text that was lost without a warning](decisions/files/silent-text-loss.md)
- [One time zone for the dates that state none](decisions/files/time-zone.md)

### index

- [Searches during a migration](decisions/index/background-migration.md)
- [One set of resident keywords for all segments](decisions/index/common-residents.md)
- [Cross-tags in shared buckets](decisions/index/cross-tag-buckets.md)
- [Filter columns in place of pair lists](decisions/index/filter-columns.md)
- [The kernel's loops, and fewer probes for long documents](decisions/index/kernel-loops.md)
- [The padding of segments with labels](decisions/index/label-padding.md)
- [Segments of 400,000 texts and more](decisions/index/large-segments.md)
- [Keyword conjunctions on long documents](decisions/index/long-documents.md)
- [One size for each text list](decisions/index/one-size-for-each-text-list.md)
- [The pair-list budget](decisions/index/pair-list-budget.md)
- [Pair matrices and shorter replies](decisions/index/pair-matrices.md)
- [Phrases](decisions/index/phrases.md)
- [Resident lists and label arrays at full size](decisions/index/resident-lists.md)
- [One resident set that follows the collection](decisions/index/resident-set.md)
- [The encrypted index](decisions/index/scheme.md)
- [Each step of the search, and vectors in the resident kernel](decisions/index/search-kernel-vectors.md)
- [Search and build kernels](decisions/index/search-kernels.md)
- [The size and the build of text lists in format 9](decisions/index/text-lists-in-padding.md)
- [Text lists](decisions/index/text-lists.md)
- [Verified replies and blind cross-tags](decisions/index/verified-segment.md)
- [Copies of a word's positions](decisions/index/word-list-copies.md)

### log

- [Rejections after a lost reply](decisions/log/ambiguous-rejections.md)
- [The authenticated log](decisions/log/authenticated-log.md)
- [Keys and zones in the membership](decisions/log/certificates-and-zones.md)
- [Versions of messages, commands and the state](decisions/log/cluster-version.md)
- [Detecting old disks and surviving full ones](decisions/log/disk-verification.md)
- [Replacing the leader quickly](decisions/log/failover.md)
- [Stale reads, deletions and false replicas under lying servers](decisions/log/freshness.md)
- [Pacing the log](decisions/log/group-commit.md)
- [Online rotation of the master key](decisions/log/key-rotation.md)
- [Gateways as witnesses against old disks](decisions/log/old-disks.md)
- [The evidence on which a restarted server resumes](decisions/log/recovery-evidence.md)
- [Letting a round gather proposals](decisions/log/round-pacing.md)
- [Fewer calls for barriers and updates](decisions/log/shared-barriers.md)
- [The state travels in chunks, and its object table is compact](decisions/log/state-in-chunks.md)
- [Update latency and the write-ahead log](decisions/log/update-latency.md)

### project

- [Architecture](decisions/project/architecture.md)
- [The archive workload](decisions/project/archive-workload.md)
- [Checking every answer of the benchmark](decisions/project/benchmark-checking.md)
- [What waits for `finalize`](decisions/project/cluster-version-gate.md)
- [One function replaces a file](decisions/project/durable-files.md)
- [Fault testing](decisions/project/fault-testing.md)
- [A `day` mix with walled writers and holds](decisions/project/harder-day-mix.md)
- [Layout](decisions/project/layout.md)
- [The replica crate](decisions/project/replica-crate.md)
- [Rolling upgrades](decisions/project/rolling-upgrades.md)

### queries

- [Alternatives, exclusions and pages](decisions/queries/alternatives-and-exclusions.md)
- [The analyzer reads plain words without its general tokenizer](decisions/queries/analyzer-speed.md)
- [A cut passage is marked by a word, and unknown to deletions](decisions/queries/cut-passages.md)
- [One edit, and suggested spellings](decisions/queries/edit-distance.md)
- [The grammar grows by extensions, and stored queries name their version](decisions/queries/grammar-versions.md)
- [A hold or a wall covers its frozen meaning and the search's](decisions/queries/one-reading.md)
- [The query language](decisions/queries/query-language.md)
- [Queries that were answered, but not as meant](decisions/queries/query-readings.md)
- [A range keeps the previous release's meaning during an upgrade](decisions/queries/ranges-during-an-upgrade.md)
- [Term reports, `?` and `NOT w/N`](decisions/queries/term-reports.md)
- [Tokenizer](decisions/queries/tokenizer.md)
- [Queries and labels as people type them](decisions/queries/typed-input.md)
- [Word forms by rewriting the query](decisions/queries/word-forms.md)

### resources

- [Background cores](decisions/resources/background-cores.md)
- [Background work yields the disk and the link](decisions/resources/background-pacing.md)
- [Separate cores for searches and builds](decisions/resources/core-separation.md)
- [Permits and stalled tasks](decisions/resources/deadlocks.md)
- [Fairness and overload](decisions/resources/fairness.md)
- [Who holds which index](decisions/resources/index-ownership.md)
- [One memory budget](decisions/resources/memory-budget.md)
- [Overload, and one fair queue for each class](decisions/resources/overload.md)
- [Panics, and work that always fails](decisions/resources/panics.md)
- [The memory of stored records](decisions/resources/record-memory.md)
- [A limit on the rate of refusals](decisions/resources/refusal-rate.md)
- [The largest reply to each call](decisions/resources/reply-limits.md)
- [Threads, batches and shards against the CPU target](decisions/resources/request-threads.md)
- [An index is served by whoever has loaded it](decisions/resources/served-segments.md)
- [Transport and thread counts](decisions/resources/transport.md)
- [Reporting waits](decisions/resources/waits.md)
- [Request threads that follow the load](decisions/resources/worker-scaling.md)

### search

- [Pacing small batches](decisions/search/batch-pacing.md)
- [Pipelining a batch by server](decisions/search/batch-pipelining.md)
- [One interface for what is computed from the matches](decisions/search/collectors.md)
- [Duplicates](decisions/search/duplicates.md)
- [Hits and excerpts in the search's reply](decisions/search/excerpts.md)
- [Facets from an index of their own](decisions/search/facets.md)
- [The HTTP path of a search](decisions/search/http-search-path.md)
- [IDs on the gateway](decisions/search/ids-on-the-gateway.md)
- [Parts that end by themselves, and owners by latency](decisions/search/independent-parts.md)
- [Large replies and the load generator](decisions/search/large-replies.md)
- [Permits of large searches](decisions/search/large-search-weights.md)
- [Several searches in one request](decisions/search/multi-search.md)
- [Ordering a page without hashing every ID](decisions/search/page-order.md)
- [Ranking by BM25 without a request and without hidden documents](decisions/search/ranking.md)
- [Saved searches](decisions/search/saved-searches.md)
- [Searches on partitioned gateways](decisions/search/scattered-searches.md)
- [Tuning the search path of a cluster](decisions/search/search-path-tuning.md)
- [Pauses of searches](decisions/search/search-pauses.md)
- [Slow and failing owners](decisions/search/slow-owners.md)
- [The staged search path](decisions/search/staged-search.md)
- [Searches beside large batches](decisions/search/tail-index.md)
- [Searching the tail outside the snapshot's lock](decisions/search/tail-outside-the-lock.md)
- [Pages of phrases and proximities on several gateways](decisions/search/text-pages-on-owners.md)

### storage

- [Backups, restores and verifications as jobs](decisions/storage/backup-jobs.md)
- [Imports, merges and rebuilds at full size](decisions/storage/bulk-transfers.md)
- [Who may use the last free space](decisions/storage/disk-reserves.md)
- [Erasure coding the text lists](decisions/storage/erasure-coded-text-lists.md)
- [File I/O on servers](decisions/storage/file-io.md)
- [A server whose segments exceed its memory](decisions/storage/index-beyond-memory.md)
- [A lost segment is first rebuilt without its text lists](decisions/storage/interim-segments.md)
- [The merge policy](decisions/storage/merge-policy.md)
- [Seals and merges at 2,000 text updates a second](decisions/storage/merges-under-updates.md)
- [Erasure coding of objects](decisions/storage/object-coding.md)
- [Contents live in packs, each under its own key](decisions/storage/packs.md)
- [The size of a rewritten pack in the log](decisions/storage/padded-pack-sizes.md)
- [Small fragments are pages of one file](decisions/storage/page-file.md)
- [One rewrite in each purge deadline](decisions/storage/purge-schedule.md)
- [Read leases](decisions/storage/read-leases.md)
- [Who rebuilds the fragments of a replaced disk](decisions/storage/rebalancing.md)
- [Records are compressed one by one, in a run's data](decisions/storage/record-compression.md)
- [Placement of segments](decisions/storage/segment-placement.md)
- [Small objects have few data fragments, and uploads wait for each other under load](decisions/storage/small-objects.md)
- [Servers free deleted files in steps](decisions/storage/stepwise-deletion.md)
- [Text lists stay in three replicas](decisions/storage/text-list-redundancy.md)
- [A transfer fails only when it makes no progress](decisions/storage/transfers-by-progress.md)
- [Locating wrong fragments](decisions/storage/wrong-fragments.md)

### updates

- [No request applies after its retry](decisions/updates/at-most-once.md)
- [What a conditional update costs](decisions/updates/conditional-updates.md)
- [Durable jobs](decisions/updates/durable-jobs.md)
- [Streaming import, export and backup](decisions/updates/import-and-backup-streams.md)
- [Imports and conditional updates](decisions/updates/import-ordering.md)
- [Building one part of an import while another is uploaded](decisions/updates/import-overlap.md)
- [One import of several requests](decisions/updates/import-parent.md)
- [The pipeline of a large import](decisions/updates/import-pipeline.md)
- [Imports in one pass, and incremental backups](decisions/updates/imports.md)
- [A pipe in one pass](decisions/updates/piped-imports.md)
- [One fence for every command](decisions/updates/request-fence.md)
- [What a restore and a retry may bring back](decisions/updates/restores-and-retries.md)
- [Seals that wait for no single process](decisions/updates/seals-without-waits.md)
- [Rounds of an update, and the loss of a leader](decisions/updates/update-rounds.md)

## Measurements

- [The archive: the released commit, OpenSearch and the roofline](measurements/archive-baseline.md)
- [One million archive texts with segment format 9](measurements/archive-format-9.md)
- [The archive on separate machines: a cold cache, ten minutes, and failures](measurements/archive-on-separate-machines.md)
- [Rates of backups and restores](measurements/backup-rates.md)
- [The baseline](measurements/baseline.md)
- [Do the campaigns find the bugs of old disks?](measurements/campaign-scenarios.md)
- [Tests that were changed after a failure](measurements/changed-tests.md)
- [Review and soak of the collection of contents](measurements/collection-soak.md)
- [The current code against the releases and OpenSearch](measurements/comparison.md)
- [Replacing files under faults for an hour](measurements/content-soak.md)
- [What the fixes after the third release cost](measurements/cost-of-correctness-fixes.md)
- [CPU time of an undivided cluster, build options and the import of label fields](measurements/cpu-time-and-builds.md)
- [Cryptography review](measurements/cryptography-review.md)
- [Drives at scale](measurements/drives-at-scale.md)
- [Earlier runs](measurements/earlier-runs.md)
- [Figures that the manual no longer has](measurements/figures-from-the-manual.md)
- [The promises under faults, with jobs, drives, walls and upgrades](measurements/final-promise-check.md)
- [Idle and fixed costs](measurements/fixed-costs.md)
- [Verified search at full scale](measurements/full-scale-verified.md)
- [Bottlenecks that appeared only at scale](measurements/full-scale.md)
- [Hits and facets](measurements/hits-and-facets.md)
- [An hour of the heavy campaign, with replaced files](measurements/hour-soak.md)
- [The index of format 9 against the released one](measurements/index-differential-test.md)
- [Keyword recovery with a joint estimator, on many segments](measurements/joint-keyword-recovery.md)
- [Keyword recovery from recorded traffic](measurements/keyword-recovery.md)
- [50 million labelled documents, before and after the upgrade](measurements/labels-upgrade-on-separate-machines.md)
- [A state with millions of real objects](measurements/large-state.md)
- [A test of term reports, families and PST files](measurements/mail-review-test.md)
- [The main job](measurements/main-job.md)
- [Campaigns against old disks and retries](measurements/old-disk-and-retry-campaigns.md)
- [The kernel on the older processor](measurements/older-processor.md)
- [One machine, with resident lists](measurements/one-machine-resident-lists.md)
- [One machine, with verified replies](measurements/one-machine-verified.md)
- [Latency of single operations](measurements/operation-latency.md)
- [An independent test of partitioned gateways and of the audit log](measurements/partitioned-gateways-test.md)
- [Comparing the search kernel with other indexes](measurements/peer-comparison.md)
- [Performance of 0.1.0](measurements/performance-0.1.0.md)
- [Promise audit](measurements/promise-audit.md)
- [Black-box test of edit distance, duplicates, saved searches and batched uploads](measurements/review-features-test.md)
- [Term reports, PST files and large mailboxes](measurements/review.md)
- [The fixed costs of a search](measurements/search-costs.md)
- [Where the CPU time of a search goes](measurements/search-cpu.md)
- [Black-box test of the page file, rebalancing, backup jobs and imports](measurements/storage-changes-test.md)
- [Text lists at full size](measurements/text-lists-at-full-size.md)
- [What a text update costs](measurements/update-cost.md)
- [Where the time goes at the tail](measurements/where-the-time-goes-at-the-tail.md)
- [Where the time goes with segment format 9](measurements/where-the-time-goes-format-9.md)
- [Where the time goes with partitioned gateways](measurements/where-the-time-goes-partitioned.md)
- [Where the time goes, on 40 servers and 8 gateways](measurements/where-the-time-goes.md)
