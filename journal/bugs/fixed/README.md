# Fixed bugs

[The journal's index](../../README.md) describes the areas.

## access

- [An API key's secret followed from a backup, the master key and a guessable `Idempotency-Key`](access/api-key-secret-is-derivable.md)
- [The audit log could lose its last records](access/audit-records-can-be-lost.md)
- [A walled admin's backup job counts hidden documents](access/backup-job-counts-hidden-documents.md)
- [The check of a container's visibility showed servers a wall, and was skipped during a rebuild](access/container-visibility-shows-wall.md)
- [A copy of an edited walled member gets no label](access/copy-of-unverified-member-escapes-wall.md)
- [Equal files that moved together got each other's labels](access/equal-files-mix-labels.md)
- [A restore beside an equal hold freed the documents that were kept under the backup's hold](access/equal-hold-frees-kept-documents.md)
- [A wall's exception passed to another person after a change of the client ID](access/exception-passes-to-later-holder.md)
- [A restore's exemption from one hold also freed a version from its other holds](access/exemption-covers-other-holds.md)
- [The reads of an export by query show the order of the IDs, and the copies](access/export-reads-reveal-order-and-copies.md)
- [A sign-out without a connection let the next person in](access/failed-sign-out-keeps-session.md)
- [A writer's first wall failed the rest of its running `add`](access/first-wall-fails-running-add.md)
- [A grant of `public` reached every text with that word](access/grant-matches-text.md)
- [A grant of a label with a quoted name reached no document](access/grant-with-quoted-name.md)
- [`hold create` understates what it covers](access/hold-count-omits-unread-files.md)
- [A hold or a wall accepted forms of searches and ignored them](access/hold-ignores-word-forms.md)
- [A hold kept the temporary document of a swap](access/hold-keeps-temporary-document.md)
- [An ID token with another client's `azp`, a future `nbf` or an empty `sub` signed in](access/id-token-claims-are-not-checked.md)
- [Servers outlive a `sealdex local` that is killed while it starts them](access/killed-local-leaves-processes.md)
- [The removal of a walled label from one copy ends its inheritance from all](access/label-removal-ends-inheritance.md)
- [The variants of a label matched in searches, grants, removals and deletions](access/label-variants-match-everywhere.md)
- [Audit records from a clock that was behind expire early](access/late-clock-expires-audit-records.md)
- [A move that was pending at the upgrade lost a walled label](access/move-across-upgrade-loses-walled-label.md)
- [The command for a moved drive refused other clients' files](access/moved-drive-is-refused.md)
- [An exclusion in an earlier release's hold excluded more after the upgrade](access/old-hold-excludes-new-spellings.md)
- [An open document stayed on the page after it gained a walled label](access/open-document-gains-walled-label.md)
- [With other tabs open, a sign-out left the provider's session](access/other-tab-prevents-provider-sign-out.md)
- [Walled text stayed on an open page](access/page-keeps-walled-text.md)
- [The upload form stored other labels than those typed](access/page-stores-other-labels.md)
- [`delete` does not report the documents that it deleted before an error](access/partial-delete-omits-count.md)
- [Searches were partial, and a hold did not bind, during reindexing](access/partial-results-during-reindexing.md)
- [Most calls between gateways are not padded to a power of two](access/peer-calls-lack-padding.md)
- [An EMLX copy of a message, or one with a BOM, escapes its wall and its deletion](access/prefixed-message-is-not-a-copy.md)
- [A new issuer URL lifts the walls on former names and IDs](access/provider-change-lifts-walls.md)
- [Walls of ranges abort the gateway](access/ranges-of-walls-exhaust-memory.md)
- [Reindexing took documents out of a hold, and dropped an imported date](access/reindexing-takes-documents-out-of-holds.md)
- [A label that an earlier gateway removed from an upload still spread to copies](access/removed-label-of-upload-spreads.md)
- [Uploads fail until a restart once the spool directory is removed](access/removed-spool-directory.md)
- [A renumbered member regains a label of its container that an admin removed](access/renumbered-member-regains-removed-label.md)
- [`add --replace` removed a walled label](access/replace-drops-walled-label.md)
- [A replaced admin key stayed valid on other gateways](access/replaced-admin-key-stays-valid.md)
- [A request in progress outlives a revocation, a wall or its key's expiry](access/request-outlives-its-access.md)
- [A restore failed instead of keeping a date label that a hold selects](access/restore-refused-by-hold-on-date.md)
- [The retry of a restore installed a wall again](access/restore-retry-installs-wall-again.md)
- [A restricted writer stores a walled file that was moved and edited](access/restricted-writer-stores-moved-walled-file.md)
- [A writer behind a wall could use the idempotency keys of another's `add`](access/restricted-writer-uses-shared-key.md)
- [A file that vanishes and returns leaves a wall on a period](access/returning-file-escapes-period-wall.md)
- [A copy escaped its wall if the original was new](access/same-day-copy-escapes-wall.md)
- [A bundle that was copied back from a server ran a command on the trusted machine](access/server-bundle-runs-command.md)
- [After four setting conflicts, an update could follow its caller's revocation](access/setting-conflicts-drop-access-check.md)
- [A sign-in or a name fails in common deployments](access/sign-in-fails-in-common-deployments.md)
- [A gateway whose audit disk hangs stays healthy](access/stalled-audit-disk-keeps-health.md)
- [A standby kept a person's older groups, and tokens that its source had revoked](access/standby-keeps-older-groups-and-tokens.md)
- [A stored hold on `client:Acme Corp` covered one meaning, and was not flagged](access/stored-hold-misses-refused-label.md)
- [A swap of two names, one under a hold, removes the other file's only document](access/swap-with-held-file-loses-document.md)
- [A wall on an undecided proximity made searches take minutes, and did not hide every match](access/undecided-proximity-stalls-walls-and-holds.md)
- [`unmatched_terms` reveals the labels of walled archives](access/unmatched-terms-reveal-walled-label.md)
- [An unverified address could sign in](access/unverified-address-signs-in.md)
- [An upgrade from 0.1.0 dropped acknowledged batches](access/upgrade-drops-acknowledged-batches.md)
- [An upload changed a file name with a literal percent escape](access/upload-decodes-literal-percent.md)
- [One variant label ended the protection of a walled directory](access/variant-label-ends-directory-protection.md)
- [A wall on a field, a date or a phrase hid nothing](access/wall-hides-nothing.md)
- [A wall on a nested proximity hides a text that does not match](access/wall-hides-undecided-text.md)
- [Some walls on lists and conjunctions did not protect a document](access/wall-misses-list-or-conjunction.md)
- [Walls and holds missed variants of a label with an unusual name or punctuation](access/wall-misses-variants-of-unusual-name.md)
- [A wall on a label hid documents with one of its words](access/wall-on-label-hides-its-words.md)
- [A wall with `OR` beside a quoted term hid nothing](access/wall-with-operator-hides-nothing.md)
- [A walled file lost its label by leaving its directory](access/walled-file-leaves-given-directory.md)
- [A walled file that is moved out, edited and renamed is stored without its label](access/walled-file-leaves-no-evidence.md)
- [A walled key deleted documents while the index was rebuilt](access/walled-update-during-index-rebuild.md)
- [A writer behind a wall could test the names of walled files](access/walled-writer-tests-file-names.md)
- [Walls and holds missed spellings of a label](access/walls-and-holds-miss-spellings.md)
- [A writer could take a document out of a wall on a period](access/writer-relabels-out-of-walled-period.md)

## backups

- [A backup's own hold refused that backup's documents](backups/backup-blocked-by-its-own-hold.md)
- [A backup finishes on a gateway's own disk](backups/backup-to-an-empty-mount-point.md)
- [After a rotation and a recovery from the same bundles, an incremental backup cannot be restored](backups/chain-continues-under-other-hash-keys.md)
- [`backup -` and `export` exited with 0 when their reader had exited](backups/closed-pipe-backup-succeeds.md)
- [Two backups with one name both finished, and one was lost](backups/concurrent-backups-share-name.md)
- [Concurrent changes passed the limits of walls and rules, and then no backup restored](backups/concurrent-changes-pass-directory-limits.md)
- [A change of a container missed the members that a restore stored later](backups/container-changes-during-restore.md)
- [A damaged backup gets 429 instead of 400](backups/damaged-frame-length-gets-429.md)
- [A forwarded message supplied its sender and date after a banner with a number](backups/dated-forward-supplies-fields.md)
- [A delete just before the body of a restore did not last](backups/delete-before-restore-body-is-undone.md)
- [After a restore, each later copy of a stored form failed](backups/each-copy-fails-after-restore.md)
- [The deletion of a container that a restore had yet to store missed its members](backups/early-delete-misses-restored-members.md)
- [An edited export was not indexed as written](backups/edited-export-is-not-indexed-as-written.md)
- [An export by query mixes snapshots](backups/export-by-query-mixes-snapshots.md)
- [A heading of a text export hid its message's sender and date](backups/export-heading-drops-message-fields.md)
- [Overlapping exports keep deleted content, and a rotation from finishing](backups/export-inherits-pins.md)
- [An export by query can be readable by other users of the machine](backups/export-is-readable-by-others.md)
- [The export of a large file cannot be imported](backups/export-of-large-file-is-not-importable.md)
- [An exported message lost its sender and date after a line with a colon](backups/exported-message-after-colon-loses-fields.md)
- [Later messages of a text export had no sender, recipient or date](backups/exported-messages-lose-sender.md)
- [After one failed night, the later weekday backups could not be restored](backups/failed-night-breaks-later-backups.md)
- [After a failed restore, its hold did not protect later versions from a restore](backups/failed-restore-disables-its-hold.md)
- [An import of the cluster's export deletes withheld bytes](backups/import-deletes-withheld-bytes.md)
- [An exported message file without its analysis became an ordinary file](backups/import-detaches-message-file.md)
- [An import brought back bytes with a deleted message](backups/import-serves-deleted-member.md)
- [An incremental backup replaced the full backup of its own chain](backups/incremental-backup-replaces-its-base.md)
- [An interrupted restore exposes members that a key's denied word covered](backups/interrupted-restore-exposes-members.md)
- [A standby missed the wall of a mailbox with a deleted message](backups/kept-container-misses-wall.md)
- [An export with a container over 1.125 GiB cannot be imported](backups/large-container-blocks-import.md)
- [A container over 1 GiB makes a backup unrestorable on a gateway with much memory](backups/large-container-blocks-restore.md)
- [A new hold on over 50,000 documents blocks the restore from a store to a standby](backups/large-hold-blocks-store-restore.md)
- [The delayed index of a canceled backup replaces that of a later backup](backups/late-index-replaces-later-backup.md)
- [A gateway refuses the export of a long text file that it has stored](backups/long-text-file-blocks-import.md)
- [The backup of an earlier release did not bring a deleted message back](backups/old-backup-omits-deleted-member.md)
- [An earlier release's backup did not restore over its own held documents](backups/old-backup-refused-by-hold-on-words.md)
- [An earlier release's export does not import over its own held files](backups/old-export-refused-by-hold-on-words.md)
- [A denied word did not hide a document until it was reindexed](backups/outdated-document-escapes-denied-word.md)
- [Pending changes waited for every import, and imports for every pending change](backups/pending-changes-wait-for-other-jobs.md)
- [A removal in an older backup blocked a newer backup's group and provider](backups/removal-blocks-later-creation.md)
- [A repeated import omitted a label that a partly imported container had gained](backups/repeated-import-omits-container-label.md)
- [A repeated restore omits a label that a partly restored container has gained](backups/repeated-restore-omits-container-label.md)
- [A restore refused or changed what the cluster had stored](backups/restore-analyzes-rebuilt-text.md)
- [A restore deletes a member that was added again after the backup](backups/restore-deletes-added-member.md)
- [A restore dropped a person's former names](backups/restore-drops-former-names.md)
- [The restore of an earlier backup freed a held file whose word has a modifier letter](backups/restore-frees-held-file-with-modifier-letter.md)
- [The restore of an older backup discloses a newer message](backups/restore-grants-old-label-to-newer-member.md)
- [Weekday files in weekday order restored the previous week](backups/restore-ignores-newer-files.md)
- [A newer backup did not revoke a key that an older one had installed](backups/restore-keeps-revoked-key.md)
- [A restore took a replaced document out of a wall on a conjunction or a period](backups/restore-lifts-compound-wall.md)
- [A restore loses a label that was added after the backup](backups/restore-loses-later-labels.md)
- [A restore removed the target's own group and directory rule](backups/restore-removes-unrelated-group.md)
- [A restore reported a hold as released although its backup had that hold](backups/restore-reports-current-hold-as-released.md)
- [A restore put back a protected label that was removed while it ran](backups/restore-revives-removed-label.md)
- [A restore brought back a removed directory rule](backups/restore-revives-removed-rule.md)
- [An import or a restore treated a container as an upload](backups/restore-treats-container-as-upload.md)
- [A restore does not quarantine a deleted document whose ID was used again](backups/reused-id-escapes-quarantine.md)
- [The second release opens a migrated data directory](backups/second-release-opens-migrated-data.md)
- [One extra full backup made a weekday rotation fail in every later week](backups/stale-file-blocks-incremental-backups.md)
- [A standby keeps a removed message without its mailbox's wall](backups/standby-keeps-unwalled-member.md)
- [A standby refuses every backup once a held mailbox has grown](backups/standby-refuses-grown-held-mailbox.md)
- [A store removed a backup's walls and holds, and the restore succeeded](backups/store-strips-walls-and-holds.md)
- [A terminated export leaves plaintext in a hidden file](backups/terminated-export-leaves-plaintext.md)
- [A truncated export counted as complete](backups/truncated-export-accepted.md)
- [A restore with `--trust-labels` returns a member without its container's label](backups/trusted-restore-omits-container-label.md)
- [The bytes of a container are served with a deleted member where their mark is missing](backups/unmarked-bytes-serve-deleted-member.md)
- [A client that stops reading is never disconnected](backups/unread-response-keeps-slot.md)
- [An admin behind a wall replaced hidden documents through a restore](backups/walled-admin-restores.md)

## clients

- [Back lost the search](clients/back-loses-search.md)
- ["Sign out, and cancel the upload?" did not cancel](clients/cancelled-upload-is-stored.md)
- [A tab whose sign-in had expired ignored a sign-out](clients/expired-tab-ignores-sign-out.md)
- [An expiry cancelled a running download](clients/expiry-cancels-download.md)
- [Forked Python workers get each other's replies](clients/forked-python-client-mixes-replies.md)
- [Back after a sign-out showed the previous person's query](clients/history-outlives-sign-out.md)
- [A link was discarded after an earlier sign-out](clients/link-discarded-after-sign-out.md)
- [The page exported and labeled documents that the reviewer had not seen](clients/page-acts-on-unseen-versions.md)
- [Controls of the page did something else than they showed](clients/page-controls-differ-from-their-effect.md)
- [Download returned another version than the page showed](clients/page-downloads-other-version.md)
- [The outcome of a delete was lost if its dialog was closed](clients/page-hides-outcome-of-delete.md)
- [The page stores ambiguous labels, and keeps what a wall has hidden](clients/page-keeps-hidden-labels-and-counts.md)
- [The web page lost typed text, and hid outcomes](clients/page-lost-input-and-outcomes.md)
- [The page merged two clients' files](clients/page-merges-two-clients.md)
- [The page misreported traffic and some failures](clients/page-misreports-small-things.md)
- [The page offered actions that got 403](clients/page-offers-forbidden-actions.md)
- [The page reported a file as saved that it had overwritten](clients/page-overwrites-file-of-same-name.md)
- [A download had no timeout after its headers](clients/paused-download-hangs.md)
- [After a proxy's 503, the Python client says that an applied update applied nothing](clients/proxy-503-hides-applied-update.md)
- [The Python client raises errors other than `SealdexError`](clients/python-client-raises-foreign-errors.md)
- [An upload corrupted a file name with quotation marks](clients/quote-corrupts-file-name.md)
- [A tab from before a sign-out signed out the next person](clients/restored-tab-signs-out-next-person.md)
- [A client's own retry applies an update twice](clients/retry-past-window-applies-twice.md)
- [`search --container` finds nothing if the ID begins with a hyphen](clients/search-option-with-hyphen-finds-nothing.md)
- [A sign-out could leave another tab's token valid](clients/sign-out-misses-other-tab.md)
- [A term list was misread with exit status 0](clients/term-list-is-misread-silently.md)
- [A body on a route without one is ignored](clients/unread-request-body-is-ignored.md)
- [Closing the upload report after an expiry cancelled downloads](clients/upload-report-cancels-downloads.md)
- [The watchdog aborted requests to a healthy gateway](clients/watchdog-aborts-queued-requests.md)

## drives

- [`sealdex add` fails during the index rebuild after an upgrade](drives/add-fails-during-index-rebuild.md)
- [`add` lifts the quarantine of a restore](drives/add-lifts-quarantine.md)
- [`add` checked one read of a file and stored another](drives/add-stores-unchecked-bytes.md)
- [`add` undid acknowledged label changes](drives/add-undoes-label-changes.md)
- [A printed command lacked the label of the command that had failed](drives/advice-drops-given-label.md)
- [The advised command for a mailbox stores a deleted message](drives/advice-revives-deleted-message.md)
- [Gathered uploads of `AsyncClient` run out of file descriptors](drives/async-uploads-exhaust-descriptors.md)
- [A rename that changes only the case leaves the old document, and its labels, behind](drives/change-of-case-is-no-move.md)
- [A removed walled directory fails the files of every later new directory](drives/closed-matter-blocks-new-directories.md)
- [Concurrent updates of one document without a key timed out](drives/concurrent-updates-of-one-document.md)
- [`add --sync` never stores a copy of a file of which one copy was deleted](drives/copy-of-deleted-file-is-skipped.md)
- [A new copy of a file that had moved after its delete was never stored](drives/copy-of-moved-deleted-file-is-skipped.md)
- [A file that is unzipped from a new walled archive is public](drives/copy-of-new-member-escapes-wall.md)
- [A copy was skipped if its original was deleted and removed before the next synchronization](drives/copy-of-removed-deleted-file-is-skipped.md)
- [A deleted file that had copies returned when it moved to another volume](drives/deleted-copy-returns-on-another-volume.md)
- [A deleted file with a duplicate returned after a restore and a move](drives/deleted-file-returns-after-restore-and-move.md)
- [A deleted file returns if it is edited and moved before the first synchronization after an upgrade](drives/deleted-file-returns-after-upgrade.md)
- [A moved deleted file returned if its last edit was stored through a link](drives/deleted-file-returns-under-other-spelling.md)
- [A deleted document returned if a link gave its file a second ID](drives/deleted-linked-id-returns.md)
- [The messages of a deleted mailbox returned through another mailbox](drives/deleted-mailbox-returns-through-another.md)
- [A deleted document returned if its file had a second ID](drives/deleted-second-id-returns.md)
- [A document that is deleted right after a bulk import returns](drives/deletion-after-import-is-unrecorded.md)
- [A directory hid the vanished file whose name it took](drives/directory-hides-vanished-file.md)
- [An edit of a moved file drops the label changes of its old document](drives/edit-after-move-drops-labels.md)
- [An edited and renamed ZIP file is stored without the wall of its members](drives/edited-archive-escapes-wall.md)
- [A file with the name and the birth time of a removed one destroys its document](drives/equal-birth-time-replaces-document.md)
- [Equal birth times took a mailbox's labels, and made advice miss a move](drives/equal-birth-times-mislead-the-plan.md)
- [An expiry's UTC offset was ignored after a fraction of a second](drives/expiry-ignores-offset.md)
- [A file that one synchronization refuses is stored by the next](drives/failed-file-is-stored-by-next-run.md)
- [A moved file lost its labels if its upload failed](drives/failed-move-drops-labels.md)
- [A swap of two names whose upload failed left one content without a document](drives/failed-swap-leaves-file-without-document.md)
- [A file named `=?UTF-8?Q?x?=` could not be stored](drives/file-named-like-encoded-word-is-refused.md)
- [The first `add` after an upgrade sets the spelling of later IDs](drives/first-spelling-after-upgrade-sets-ids.md)
- [One file that exceeds the gateway's spool stops `add`](drives/full-spool-stops-add.md)
- [`--expand-attachments` silently skips a held mailbox](drives/held-mailbox-is-not-expanded.md)
- [A new file at the path of a renamed one counts as that file](drives/inserted-file-takes-labels.md)
- [A deleted document returned if another key resumed an interrupted `add`](drives/interrupted-add-is-resumed-with-another-key.md)
- [A deleted document returns after an interrupted `add`](drives/interrupted-add-revives-deleted.md)
- [The rerun of an interrupted directory rename drops the labels of edited files](drives/interrupted-rename-drops-labels.md)
- [One unreadable file stops a server at every start](drives/io-error-stops-server.md)
- [A file's label changes were copied to another existing file](drives/label-changes-reach-another-file.md)
- [A file gets the labels of an unrelated one](drives/labels-cross-between-files.md)
- [In a listing of over 30,000 new files, a copy of a new walled member can lack its label](drives/large-listing-stores-member-copy-first.md)
- [A new link made a synchronization delete another directory's documents](drives/link-deletes-documents-of-its-target.md)
- [`local` kept unencrypted copies of both master keys after `protect-key`](drives/local-keeps-plaintext-key-copies.md)
- [Renumbering over 1,000 files fails them all](drives/long-rename-chain-fails.md)
- [A lost mount deletes, replaces or gives away documents](drives/lost-mount-changes-documents.md)
- [An expiry with two fractions was accepted](drives/malformed-expiry-is-accepted.md)
- [A message's deletion and own labels do not follow it into another container](drives/member-changes-stay-in-one-container.md)
- [A directory that is merged into another gives its rule to that one's files](drives/merged-marker-relabels-directory.md)
- [A file that moved during the listing lost its labels](drives/move-during-listing-loses-labels.md)
- [A moved, deleted file returns when its copy is removed](drives/moved-deleted-file-continues-copy.md)
- [A moved deleted file returned after its old path was reused](drives/moved-deleted-file-returns-after-path-reuse.md)
- [A deleted file returned if it moved to the path of a document](drives/moved-deleted-file-returns-at-stored-path.md)
- [A moved deleted file returned if a copy appeared at its old path](drives/moved-deleted-file-returns-if-copied-back.md)
- [A deleted file returned if it moved and the next command had other directories](drives/moved-deleted-file-returns-through-subdirectories.md)
- [A moved empty file loses its labels](drives/moved-empty-file-loses-labels.md)
- [A moved file was skipped as deleted although nobody had deleted a document](drives/moved-file-gets-false-tombstone.md)
- [A drive deletes the documents of its copy inside another host's drive](drives/nested-copy-keeps-marker-version.md)
- [A new file was skipped at a path where an equal deleted file had been](drives/new-file-is-skipped-at-marked-path.md)
- [`add . --sync` skips a new file whose relative path and bytes a deleted document had](drives/new-file-with-relative-id-is-skipped.md)
- [Directories whose names are not UTF-8 share a source](drives/non-utf8-directories-share-source.md)
- [Another job's `add` ended the refusal for a lost mount](drives/other-job-ends-lost-mount-refusal.md)
- [After two overlapping synchronizations, a file that returns is skipped for ever](drives/overlapping-syncs-skip-file.md)
- [A move that was pending at the upgrade lost a walled label if the file was edited or copied](drives/pending-move-of-edited-file-loses-label.md)
- [A file is taken for present at a path that it has left](drives/presence-is-assumed.md)
- [The command that `add` prints for an edited and moved file drops its unprotected labels](drives/printed-command-drops-labels.md)
- [`protect-key` leaves the plaintext key behind a symbolic link](drives/protect-key-leaves-link-target.md)
- [A public message inherits the wall of one walled copy](drives/public-message-inherits-wall.md)
- [A read-only share loses its rules at another mount point](drives/read-only-share-loses-rules.md)
- [A file that was stored again after a delete and a move was skipped after one absence](drives/readded-file-is-skipped-after-absence.md)
- [A moved file lost its labels if it was refused and then added by itself](drives/refused-move-loses-labels.md)
- [A refused move got the old client's label back after the advised command](drives/refused-move-regains-replaced-label.md)
- [Renaming a directory brings back its deleted documents](drives/rename-revives-deleted-documents.md)
- [A deleted file returns if it is edited and renamed before the first synchronization after an upgrade](drives/renamed-deleted-file-returns-after-upgrade.md)
- [A file counts as deleted after a put of its bytes through the API](drives/replaced-document-counts-as-deleted.md)
- [The messages of a restored mailbox still counted as deleted](drives/restored-messages-count-as-deleted.md)
- [A restricted caller makes the nightly synchronization disclose files](drives/restricted-caller-steers-synchronization.md)
- [Rotating or moving a mailbox deletes messages and their labels](drives/rotated-mailbox-loses-messages.md)
- [A renamed directory loses its rule, or gets another one](drives/rules-follow-votes.md)
- [A second `From:` line hid the date of a memo](drives/second-author-hides-memo-date.md)
- [A second ID that was deleted before the upgrade returned once](drives/second-id-deleted-before-upgrade-returns.md)
- [The second synchronization deleted a lost mount](drives/second-sync-deletes-lost-mount.md)
- [A file that is edited in place gives its labels to another with its former content](drives/shared-content-moves-labels.md)
- [Among equal files, a similar path outweighed the inode](drives/similar-path-outweighs-inode.md)
- [An overlapping synchronization undoes a later one](drives/stale-command-undoes-later-one.md)
- [The link of an interrupted move later removes the original's labels](drives/stale-move-link-removes-labels.md)
- [A file lost its document when its ID had another source](drives/sync-deletes-file-of-other-source.md)
- [A rename onto a deleted duplicate lost the file](drives/sync-deletes-renamed-duplicate.md)
- [A file of a command that cannot see a lost mount lets `--sync --delete` delete the share](drives/unlisted-file-ends-mount-refusal.md)
- [A name that is not UTF-8, or a dangling link, blocks every deletion of a drive](drives/unreadable-name-blocks-deletions.md)
- [The upgrade step `add DIRECTORY --public` stores deleted documents again](drives/upgrade-step-revives-deletions.md)
- [New files of a renamed walled directory are stored without its label](drives/vanished-rule-is-not-required.md)
- [A walled writer stores the new files of a renamed walled directory without its label](drives/walled-writer-adds-to-renamed-directory.md)
- [A writer behind a wall could record a walled file as deleted](drives/writer-records-file-as-deleted.md)

## files

- [A phrase is lost across a PDF page break after an abbreviation](files/abbreviation-ends-pdf-page-join.md)
- [A missing or unquoted comma hid a sender or recipient](files/address-commas.md)
- [`from:` and `to:` with an address return other people's mail](files/address-matches-other-mailboxes.md)
- [A cover sheet with `To:` hid the fields of its message](files/addressed-cover-sheet-hides-message-fields.md)
- [An amount after a first line with commas was not found](files/amount-after-first-line-is-split.md)
- [An amount in a text file was split at its commas](files/amount-split-after-comma-list.md)
- [`$0` misses `$0.00`, and `$2` finds a 2 before a redacted amount](files/amounts-misread.md)
- [The copy of an Outlook message in 8-bit strings escapes its wall](files/ansi-copy-escapes-wall.md)
- [A message that is forwarded as an attachment in Outlook escapes its wall](files/attached-outlook-message-escapes-wall.md)
- [A shared attachment puts a message into another matter](files/attachment-joins-other-matter.md)
- [Expanded attachments multiply the recipients of their message](files/attachments-multiply-recipients.md)
- [A binary file that starts like UTF-16 gets no warning](files/binary-file-passes-for-utf16.md)
- [A busy gateway could truncate a large file](files/busy-gateway-truncates-file.md)
- [A container's change outran a hold, or hid that the hold had stopped it](files/change-outruns-later-hold.md)
- [Text was decoded in the wrong character set without a warning](files/charset-not-applied.md)
- [A clause number in words or in another script was indexed as digits](files/clause-number-indexed-as-digits.md)
- [Terminal color codes join the next word](files/color-codes-join-words.md)
- [An amount in a CSV field merges with the digits of the next field](files/comma-joins-amounts.md)
- [Concatenated vCards were not decoded](files/concatenated-cards.md)
- [A walled reader lists the names of expanded messages](files/container-name-escapes-wall.md)
- [The bytes of a container were served with a deleted member](files/container-serves-deleted-member.md)
- [A plain-text content control splits its word](files/content-control-splits-word.md)
- [A mailbox with `Content-Length` is split inside a body](files/content-length-is-ignored.md)
- [The name of an attachment in several RFC 2231 sections is garbled](files/continued-name-is-garbled.md)
- [A deleted attachment returns in a further copy of its message](files/copied-message-revives-attachment.md)
- [Another form of a walled or deleted message is readable](files/copy-of-message-escapes-wall.md)
- [A `Date:` or `Subject:` line of a cover sheet hid the fields of its message](files/cover-sheet-line-hides-message-fields.md)
- [A CSV record was read as one amount](files/csv-record-read-as-amount.md)
- [A damaged entry of an archive deletes the members of its nested container](files/damaged-entry-deletes-members.md)
- [A damaged version of a deleted PST item is stored again](files/damaged-pst-item-returns.md)
- [A first expansion deletes an attachment whose duplicate was deleted](files/deleted-duplicate-takes-stored-attachment.md)
- [A deleted message returns if a replacement gives it another key](files/deleted-message-returns-under-another-key.md)
- [A deletion by date took a mailbox whose unread messages do not match](files/deletion-ignores-unread-members.md)
- [A deleted member returns if its ID differed from its key](files/deletion-of-displaced-member-is-lost.md)
- [Different messages count as equal, and equal ones as different](files/different-messages-count-as-equal.md)
- [The clause numbers of a DOC were missing without a warning](files/doc-clause-numbers-missing.md)
- [Text that a DOCX displays outside its runs was not indexed](files/docx-displayed-text-unread.md)
- [A DOCX clause was indexed with another number than Word displays](files/docx-wrong-clause-number.md)
- [The text before a tracked change was not found](files/earlier-version-not-indexed.md)
- [An edited message loses its walled label](files/edited-message-loses-wall.md)
- [`from:` misses an Exchange sender whose address the item has](files/exchange-sender-has-no-address.md)
- [The expansion of a container dropped its imported words](files/expansion-drops-imported-words.md)
- [A message directly after a form feed supplied no fields](files/form-feed-drops-message-fields.md)
- [A line with many form feeds took quadratic time](files/form-feeds-take-quadratic-time.md)
- [A note marker in a cell or a character style joins its word](files/formatted-note-marker-joins-word.md)
- [A message that a text only quotes supplied `from:`, `to:` and `date:`](files/forwarded-message-supplies-fields.md)
- [A guessed format replaced the plain reading](files/guessed-format-drops-text.md)
- [The struck text of an HTML redline was not displayed](files/html-redline-not-displayed.md)
- [HTML with an element before `html` was read as XML](files/html-with-leading-element.md)
- [A container that is imported without its members is not searchable, and nothing says so](files/imported-container-lacks-members.md)
- [The gateway's own failure is stored as a warning about the file](files/interrupted-parser-stored-as-warning.md)
- [Any 100 invisible glyphs turned off the OCR of a page](files/invisible-text-disables-ocr.md)
- [JSON with a comment yielded false words such as `nsecond`](files/json-comment-adds-false-words.md)
- [`label --csv` skips or misreads invalid rows](files/label-table-applies-invalid-rows.md)
- [`label --csv` names the wrong row after empty lines](files/label-table-names-wrong-row.md)
- [Label changes of equal members conflict](files/labels-of-equal-members-contend.md)
- [The walled label of members is not required of a new file](files/labels-of-members-are-not-required.md)
- [An XLSX past a limit yielded no text at all](files/large-workbook-yields-nothing.md)
- [An unreadable part of a later message gave no warning](files/later-message-drops-warning.md)
- [Shift-JIS, GBK and Windows-1251 text was also indexed as UTF-8](files/legacy-text-indexed-twice.md)
- [The load file differed from the message's headers](files/load-file-misstates-headers.md)
- [The qualifier of a Concordance load file joins the words of its fields](files/load-file-qualifier-joins-words.md)
- [A production lists each Outlook recipient twice](files/load-file-repeats-outlook-recipients.md)
- [Entity in Markdown is not decoded](files/markdown-entities-undecoded.md)
- [Markup in a CDATA section of HTML was indexed as text](files/markup-in-cdata.md)
- [A member of an archive matched by the name or the warning of another](files/member-gets-name-or-warning-of-another.md)
- [A plain message after an HTML message lost words](files/message-after-html-loses-words.md)
- [A line before the headers hid a message](files/message-start-missed.md)
- [Some text and bitmaps of EMF and WMF pictures were dropped](files/metafile-records-unread.md)
- [A message that moves to a walled folder lacks its label](files/moved-message-keeps-folder.md)
- [A message of a renamed mailbox loses its walled folder](files/moved-message-loses-walled-folder.md)
- [An ODT lacked the clause numbers from before a tracked change](files/odt-earlier-clause-numbers-missing.md)
- [The text of an ODT shape joined the word before its anchor](files/odt-shape-joins-words.md)
- [PPT comments and floating pictures were skipped](files/office-records-skipped.md)
- [A picture that is attached to an Outlook item escapes its wall](files/outlook-picture-escapes-wall.md)
- [An oversized nested member hides the words of later members](files/oversized-member-exhausts-word-limit.md)
- [A message's own headers, or a note, were taken for a cover sheet](files/own-headers-taken-for-cover-sheet.md)
- [Visio, XPS and Pages files are produced as their internal parts](files/package-is-split.md)
- [Body lines near the edge of a PDF page were taken for a header or footer](files/pdf-body-taken-for-margin.md)
- [PDF gets no date or a wrong date without a warning](files/pdf-date-lost.md)
- [Outlined letters on a PDF page with text are not read](files/pdf-outlined-text-unread.md)
- [PDF page break inside smaller text or before a changing header ends a phrase](files/pdf-page-break-in-quotation.md)
- [PDF picture that is painted as a pattern is not read](files/pdf-pattern-picture-unread.md)
- [PDF phrase spans the body and a footnote](files/pdf-phrase-spans-footnote.md)
- [Rotated stamp on a PDF page with text is misread without a warning](files/pdf-rotated-stamp-misread.md)
- [Smaller body text of a PDF was taken for a footnote](files/pdf-smaller-text-taken-for-footnote.md)
- [PDF word with an unmapped glyph is lost if at most 1% of the words have one](files/pdf-unmapped-glyph.md)
- [Requests wrote and used the members of a container that was half changed](files/pending-change-excludes-nothing.md)
- [Part of a picture is not passed to OCR](files/picture-content-skips-ocr.md)
- [An attachment of a quoted message was read twice](files/quoted-attachment-read-twice.md)
- [A message that quoted an envelope line was split as a mailbox](files/quoted-envelope-splits-message.md)
- [Notes that quoted mail headers got their sender and date](files/quoted-headers-date-text.md)
- [A series of quoted messages was indexed 32 times](files/quoted-messages-indexed-repeatedly.md)
- [A struck word and its replacement are one word](files/redline-joins-words.md)
- [The versions of a scanned redline displaced later pages, and matched deletions](files/redline-versions-displace-pages.md)
- [Long matches in a redline, uncompressed RTF bodies and ANSI folder names were missed](files/redlines-and-outlook-items-lose-text.md)
- [Reindexing never ended](files/reindexing-never-ends.md)
- [Reindexing of large texts repeats its work, and starves on a busy machine](files/reindexing-repeats-its-analysis.md)
- [An attachment that stays in its message escapes its wall](files/remaining-attachment-escapes-wall.md)
- [A replacement loses a live message and revives a deleted one](files/renamed-directory-swaps-deliveries.md)
- [A renumbered archive or mailbox gives labels and deletions to other members](files/renumbered-archive-moves-deletions.md)
- [A replacement removes a `folder:` label that a user gave to a message](files/replacement-removes-given-folder-label.md)
- [A replacement returns a `folder:` label that an admin removed](files/replacement-returns-removed-folder-label.md)
- [A replacement that adds a held label and drops a member ends half applied](files/replacement-with-held-label-applies-half.md)
- [The retry of an upload was not recognized by a gateway that extracted other text](files/retry-with-other-extraction.md)
- [A message that was saved as `.txt` had no fields](files/saved-text-message-has-no-fields.md)
- [Phrases between scanned pages and text pages of a PDF were wrong](files/scan-join-ignores-text-pages.md)
- [A scanned redline had a struck word and its replacement as one word](files/scanned-redline-joins-words.md)
- [OCR dropped ruled tables without a warning](files/scanned-table-dropped.md)
- [The sender of a message without `Received` can assign it a folder](files/sender-assigns-folder-label.md)
- [A sent MSG without transport headers is dated in UTC](files/sent-msg-is-dated-in-utc.md)
- [A short outlined stamp was discarded as noise](files/short-outlined-stamp-is-discarded.md)
- [The attachments of a signed Outlook message escape their wall](files/signed-outlook-attachment-escapes-wall.md)
- [The slide footer of an ODP or PPT was not indexed](files/slide-footer-unread.md)
- [A needless warning, markup as words, and a cell that was displayed twice](files/small-misreadings-of-text.md)
- [A spoken time was removed together with the timestamps](files/spoken-time-removed-with-timestamps.md)
- [A read error of the upload spool is stored as a warning about the file](files/spool-read-error-stored-as-warning.md)
- [A spreadsheet was found by words that it does not display](files/spreadsheet-false-words.md)
- [A word that two reviewers replaced in turn was not found](files/successive-replacements-join-words.md)
- [The Symbol font of the last run of a DOCX turned its chart into Greek](files/symbol-font-leaks-into-chart.md)
- [A stored text that looks like a file was displayed without some of its lines](files/text-is-shown-as-file.md)
- [`date:` and `from:` missed a message in a `.txt` without a warning](files/text-message-date-is-missed.md)
- [A dated cover sheet hid the date of the message directly below it](files/titled-cover-sheet-hides-date.md)
- [Text that is cut inside a UTF-8 character is misdecoded](files/truncated-utf8-misdecoded.md)
- [A message in Outlook's layout lacks its fields below other text](files/typed-message-below-text-lacks-fields.md)
- [A formula without a stored result gave no warning](files/uncached-formula-unread.md)
- [Text in an undeclared legacy encoding can be misread without a warning](files/undeclared-encoding-misread.md)
- [An unexpanded copy of a message shows its walled or deleted attachment](files/unexpanded-copy-reveals-attachment.md)
- [A cluster that is not finalized serves the bytes of a deleted member](files/unfinalized-cluster-serves-deleted-member.md)
- [Some rare forms of mail lost words or their date without a warning](files/unusual-mail-misread.md)
- [Some rare forms of HTML, JSON and text lose words without a warning](files/unusual-text-misread.md)
- [An upload's file name is dropped if it is encoded or not UTF-8](files/upload-loses-file-name.md)
- [Uploaded files and imported members protect no copy](files/upload-protects-no-copy.md)
- [Under `ulimit -v`, concurrent uploads abort the gateway or get 500](files/uploads-abort-under-address-limit.md)
- [A vCard or iCalendar property was decoded wrongly](files/vcard-property-misdecoded.md)
- [Charts, icons and borders of a PDF added false words and warnings](files/vector-shapes-read-as-letters.md)
- [A production has the copy of a withheld document](files/withheld-copy-is-produced.md)
- [Corrupt bytes changed the cells of an XLSX without a warning](files/xlsx-checksum-ignored.md)
- [XML whose root is an HTML element lost its attributes](files/xml-table-read-as-html.md)
- [ZIP members were skipped without a warning](files/zip-members-skipped.md)
- [An ordinary ZIP file was read as a DOCX](files/zip-taken-for-package.md)

## log

- [A gateway with a wrong key adopts the log of 0.1.0](log/adoption-under-wrong-key.md)
- [A gateway that had fallen behind deposed the leader](log/download-deposes-leader.md)
- [An election discards an update that a reachable server has](log/election-ignores-longest-log.md)
- [Failed gateways delay all writers, and the delays add up](log/failed-gateways-delay-updates.md)
- [A leader's false `JobChanged` lets a restore revive a revoked key](log/false-job-rejection-skips-tombstone.md)
- [A leader's false rejection passes for a success](log/false-rejection-passes-for-success.md)
- [A follower that claims a high term captures a gateway](log/follower-claims-highest-term.md)
- [One follower forged the progress of a job](log/follower-forges-job-progress.md)
- [One server could make a gateway advise deleting the evidence of rollbacks](log/forged-deposit-reports-rollback.md)
- [A candidate could count a vote that an old disk had forgotten](log/forgotten-vote-elects-second-leader.md)
- [A founder deletes `founder` without formatting, so a new cluster never starts](log/founder-file-removed-without-formatting.md)
- [A gateway cannot restart after the loss of its seeds](log/gateway-forgets-added-servers.md)
- [One failed read or write of `head` hides a rollback](log/head-file-error-hides-rollback.md)
- [One hung disk keeps a healthy majority from electing a leader](log/hung-disk-blocks-election.md)
- [An `accept-loss` that waited in a paused gateway accepts a later outage](log/late-accept-loss-applies-to-later-outage.md)
- [A head file of a later release counted as damaged](log/later-head-file-counts-as-damaged.md)
- [A majority never restarts if one of its servers missed the growth](log/majority-without-leader-after-growth.md)
- [A read without a leader fails if a follower was catching up](log/minority-commit-test-is-intermittent.md)
- [A gateway that missed a rotation and the removal of most servers blamed the leader](log/missed-rotation-blames-leader.md)
- [A new gateway locked the admin out after a key replacement](log/new-gateway-locks-admin-out.md)
- [`node remove` trusts a stale gateway, or waits for an unrelated server](log/node-remove-returns-early.md)
- [Putting the original disk back ends the cluster](log/original-disk-destroys-quorum.md)
- [`/metrics` gets 429 during a loss of the majority](log/outage-hides-metrics.md)
- [No leader is accepted while the winners of elections are quarantined](log/quarantined-leader-stops-service.md)
- [A head from another gateway does not stop a rollback](log/received-head-is-forgotten.md)
- [A recovery waits for a gateway that was revoked just before a power loss](log/recovery-waits-for-revoked-gateway.md)
- [A membership change gets 503 and applies](log/refused-membership-change-applies.md)
- [A restore job that got 429 runs, if the leader's refusal was false](log/refused-restore-job-runs.md)
- [A lying leader applied an update that it had reported as refused](log/refused-update-applies.md)
- [Relayed entries continue a forked log](log/relay-splices-forked-log.md)
- [`node remove` beside a hung disk stopped the cluster for good](log/removal-beside-hung-disk-stops-cluster.md)
- [One follower's repair sessions make uploads, imports and backups fail](log/repair-sessions-exclude-uploads.md)
- [Repairs made the leader of a bare majority hand over](log/repairs-cost-leader.md)
- [A lying majority may leave a gateway in a key epoch whose keys it lacks](log/replica-in-epoch-without-keys.md)
- [Adding a removed server's number again lets an old disk fork the cluster, or stops a restart](log/reused-server-number.md)
- [A revoked gateway stopped the others](log/revoked-gateway-stops-others.md)
- [An old disk undoes acknowledged updates while everyone who knows of them is down](log/rollback-without-witness.md)
- [A key rotation hides a rollback from a new gateway](log/rotation-hides-rollback.md)
- [`rotate-key` uses the keys of the gateway's start, whatever the files hold](log/rotation-to-replaced-key-file.md)
- [Old disks form a second cluster after a membership change](log/second-log-after-growth.md)
- [Two servers split the vote in every term](log/split-vote-repeats.md)
- [An isolated gateway reports a stale `document_count`](log/stale-document-count.md)
- [`status` counts a server that cannot write or follow the leader](log/status-counts-unusable-server.md)
- [Brackets, full-width forms and invisible characters hid operators](log/syntax-read-as-punctuation.md)
- [Two cut links stop a gateway that reaches a majority and its leader](log/two-cut-links-stop-gateway.md)
- [`upgrade status --wait` approved a server with an empty disk](log/upgrade-status-approves-empty-server.md)

## queries

- [An abbreviation with spaces is not joined if it has a V](queries/abbreviation-with-v.md)
- [Two dotted abbreviations in a row became one phrase](queries/adjacent-abbreviations-joined.md)
- [One search with many alternatives aborts the gateway](queries/alternatives-exhaust-memory.md)
- [`&` without spaces makes a phrase instead of a conjunction](queries/ampersand-makes-phrase.md)
- [A search argument with AND is not one operand](queries/argument-with-and-is-not-grouped.md)
- [The retry of a change by query changed documents twice, and reported wrong counts](queries/change-by-query-applied-twice.md)
- [A change by query gets 504 although it has applied](queries/change-by-query-fills-its-own-tail.md)
- [A citation such as `2A:14-1` was read as a label](queries/citation-read-as-label.md)
- [`30 € 100` was read as `30` and `€100`](queries/currency-between-numbers.md)
- [A deletion by `bo?` took a document with `boss`](queries/delete-reads-two-letters-as-one.md)
- [A deletion by query took files on the strength of text that was never read](queries/deletion-trusts-unread-text.md)
- [A denied keyword, or the advice of its refusal, left one of its terms visible](queries/denied-keyword-hides-too-few-terms.md)
- [Wildcards, word forms and ranges missed documented matches](queries/documented-matches-are-missed.md)
- [A dotted keyword matched an unrelated word, and another lost matches](queries/dotted-keyword-matches-other-word.md)
- [An empty line in a spreadsheet cell ended a phrase](queries/empty-line-in-cell-breaks-phrase.md)
- [A search with families read two snapshots](queries/families-from-two-snapshots.md)
- [A prefix of an amount never matches in a field](queries/field-prefix-of-amount.md)
- [A final `AND NOT` excluded only from the last alternative](queries/final-exclusion-skips-alternatives.md)
- [A final comma turned `has:warning` into another label](queries/final-punctuation-changes-label.md)
- [A phrase missed its text across a footnote number](queries/footnote-number-breaks-phrase.md)
- [A fullwidth range after a quoted label name matches nothing](queries/fullwidth-range-after-quoted-name.md)
- [`keywords`, `any_of` and `exclude` miss spellings of hyphenated and dotted words](queries/keyword-misses-spellings.md)
- [A label with a space selected different documents in different commands](queries/label-argument-has-two-meanings.md)
- [A deletion by a label got 503 during reindexing](queries/label-deletion-waits-for-reindexing.md)
- [`search 'matter no:1042'` misses that label](queries/label-name-with-space-is-split.md)
- [The keyword `10k:2019` matched text](queries/label-with-year-matches-text.md)
- [A line end or an invisible character hides proximities, amounts and Korean words](queries/line-end-hides-matches.md)
- [A compound with a soft hyphen was not found](queries/lone-soft-hyphen-hides-compound.md)
- [Words that differ only after 256 bytes match each other](queries/long-words-share-term.md)
- [`sm??h*` took many seconds on a few thousand texts](queries/many-prefixes-scan-records.md)
- [`NOT w/5` trusts cut passages and unread text](queries/negated-proximity-trusts-missing-text.md)
- [In a nested proximity, one word serves as both operands](queries/nested-proximity-reuses-word.md)
- [An option is taken for a missing query](queries/option-taken-for-missing-query.md)
- [Other readings used up the limit on text with phrases](queries/other-readings-displace-text.md)
- [A phrase in plain text matched across whole paragraphs at a page number](queries/page-join-skips-paragraphs.md)
- [The page showed an impossible range, such as "25–30 of 24"](queries/page-range-exceeds-count.md)
- [A byte order mark becomes part of the passphrase](queries/passphrase-file-keeps-bom.md)
- [A label whose value starts with `\` or `//` belongs to no field](queries/path-label-has-no-field.md)
- [A phrase missed a compound with a soft hyphen](queries/phrase-misses-soft-hyphenated-compound.md)
- [A phrase with a prefix of many Bates numbers exceeds the memory budget](queries/prefix-exceeds-memory-budget.md)
- [A prefix of many Bates numbers takes minutes in a phrase or proximity](queries/prefix-of-serial-numbers-stalls.md)
- [`?dry_run=true` was ignored, and the delete applied](queries/query-parameter-ignored.md)
- [No query matched a label with a double quote](queries/quoted-label-matches-no-query.md)
- [A range after a quoted label name matched nothing](queries/range-after-quoted-name.md)
- [A range misses a label that names only a month or a year](queries/range-misses-month-label.md)
- [A range misses zero-padded labels](queries/range-misses-padded-numbers.md)
- [A range whose ends have different forms counted through its last digits](queries/range-with-short-end.md)
- [Small searches with ranges block or abort the gateway](queries/ranges-block-and-abort-gateway.md)
- [The page erased a query that was being typed](queries/result-refresh-erases-typed-query.md)
- [Footer or line numbers interrupt a phrase outside a PDF text layer](queries/scan-footer-breaks-phrase.md)
- [A list of section numbers in chained proximities got 400](queries/section-list-is-refused.md)
- [An argument such as `'party(s):Acme Corp'` also matches text](queries/spaced-citation-argument-matches-text.md)
- [`client: acme` matched any text with both words](queries/spaced-label-matches-text.md)
- [A timestamp after `to`, `was` or `and` broke a transcript's phrase](queries/sparse-timestamp-breaks-phrase.md)
- [A spoken time at a line end broke a transcript's phrases](queries/spoken-time-breaks-transcript-phrase.md)
- [A nested proximity matches because its search ran out of steps](queries/step-limit-counts-as-match.md)
- [A symbol took an exclusion, or was dropped from a conjunction](queries/symbol-takes-operator-or-is-dropped.md)
- [Symbolic links gave one file several sources](queries/symbolic-links-skip-rules.md)
- [A table row that continues on the next page of a PDF loses its phrases](queries/table-row-on-two-pages-loses-phrases.md)
- [`/text` ignores `If-Match`](queries/text-ignores-if-match.md)
- [Text matched `401k:closed` and `m&a:pending`](queries/text-matches-unusual-label-name.md)
- [A text that begins with headers lost phrases](queries/text-message-loses-plain-reading.md)
- [A transcript's timestamp after `at` broke a phrase](queries/timestamp-after-at-breaks-phrase.md)
- [Some forms of timestamps and line numbers broke a transcript's phrases](queries/timestamp-after-line-number-breaks-phrase.md)
- [`™` and `℠` break phrases](queries/trademark-sign-breaks-phrase.md)
- [A deposition loses its phrases at every line end](queries/transcript-numbers-break-phrases.md)
- [A nested proximity that exceeded its steps in many documents was refused late](queries/undecided-proximity-is-refused-late.md)
- [Soft hyphens between words, and the letter U+02BB, hide matches](queries/unusual-hyphens-and-apostrophes.md)
- [A visible match was not marked, and was called hidden](queries/visible-match-is-not-marked.md)
- [Walls, holds and deletions read some terms differently from a search](queries/walls-and-holds-misread-terms.md)

## resources

- [An abandoned search kept a thread busy for minutes](resources/abandoned-search-keeps-running.md)
- [Concurrent saves exceeded the quotas of saved searches](resources/concurrent-saves-exceed-quota.md)
- [Idle connections take all file descriptors](resources/connections-exhaust-descriptors.md)
- [A change of a large container crashed the gateways, stuck halfway, or never committed](resources/container-change-ignores-its-size.md)
- [One request for directory labels aborts the gateway](resources/directory-labels-abort-gateway.md)
- [A data directory stays locked after its owner has closed it](resources/directory-lock-outlives-its-owner.md)
- [Tables of identifiers abort the gateway at every start](resources/distinct-words-abort-seal.md)
- [The manifests of exports exhausted a gateway's memory](resources/export-manifests-exhaust-memory.md)
- [One unreachable address of a name hides its server](resources/first-address-hides-server.md)
- [A server with the snapshot of another cluster neither rejoins nor exits](resources/foreign-snapshot-stalls-server.md)
- [A full tail reserve makes the log's state too large to send](resources/full-reserve-exceeds-a-frame.md)
- [A gateway dropped indexes that no other gateway had](resources/gateway-drops-index-that-nobody-serves.md)
- [Gateways without servers prevented their own replacement](resources/gateways-without-servers-block-the-vote.md)
- [`/health` passed on a gateway that could not search](resources/health-passes-without-an-index.md)
- [A server under an address space limit refuses segments too early](resources/locked-segments-exhaust-address-space.md)
- [Runs of long labels exceed the memory of a build](resources/long-labels-exceed-run-memory.md)
- [A chain in the wrong order failed only after it had installed old settings](resources/misordered-chain-installs-settings.md)
- [One writer fills the tail for all users](resources/one-writer-fills-the-tail.md)
- [`-o /dev/fd/1` replaces the file that the output is appended to](resources/output-replaces-appended-file.md)
- [Tables beyond the memory budget are plaintext files](resources/overflow-tables-are-plaintext.md)
- [The members of an imported file can stall a deletion by query](resources/overlapping-members-stall-deletion.md)
- [Panics and endless failures are silent](resources/panics-and-endless-failures-are-silent.md)
- [A large pipelined request hid a disconnect](resources/pipelined-request-hides-disconnect.md)
- [One reply of one follower exhausted a gateway's memory](resources/reply-exhausts-gateway-memory.md)
- [A restore waited for memory that it held itself](resources/restore-waits-for-its-own-memory.md)
- [Searches of a lost segment hold every connection](resources/searches-of-a-lost-segment-exhaust-the-gateway.md)
- [One slow owner stalled the searches and publications of healthy gateways](resources/slow-owner-stalls-other-gateways.md)
- [Small requests for a large record exhausted a gateway's memory](resources/small-requests-for-large-records-exhaust-memory.md)
- [The command line hangs if a gateway stalls within an error reply](resources/stalled-error-reply-hangs-cli.md)
- [`node remove` waits for a timeout at every object while a remaining server stalls](resources/stalled-holder-delays-removal.md)
- [One reader's field tests stopped every search and update of a gateway](resources/tail-scan-holds-the-lock.md)
- [Tests with several threads failed now and then with "Bad file descriptor"](resources/test-threads-share-connection-pool.md)
- [A restarting gateway briefly judged that its indexes do not fit](resources/tiny-segment-inflated-the-index-estimate.md)
- [Two transfers can wait for each other's memory](resources/transfers-wait-for-each-other.md)
- [An unread download makes another user's large upload wait without end](resources/unread-download-blocks-uploads.md)
- [The watchdog misses a task that never ends](resources/watchdog-misses-endless-tasks.md)

## storage

- [A `verify` that waits for a hung disk stops the purge on every server](storage/abandoned-verify-blocks-purge.md)
- [Replaced files filled the disks between two collections](storage/churn-fills-disks-between-collections.md)
- [A collection left dead contents that packing had moved](storage/collection-misses-packed-contents.md)
- [A collection tells servers which upload of a pack was deleted](storage/collection-reveals-deleted-upload.md)
- [`compact` left the copy that a retried put had uploaded](storage/compact-misses-copy-of-retry.md)
- [`compact` missed the copy that a running merge had made](storage/compact-misses-copy-of-running-merge.md)
- [`compact` returns without merging the shards below a split](storage/compact-skips-shards-below-split.md)
- [`compact` waited a minute for a transition that nobody started](storage/compact-waits-for-a-lost-transition.md)
- [A compaction stalled searches and updates for seconds](storage/compaction-stalls-requests.md)
- [The get of a content failed while a server restarted](storage/content-read-is-not-retried.md)
- [A gateway that reached one server made it copy the whole index](storage/cut-off-gateway-fills-one-server.md)
- [A damaged last log record can pass for an interrupted write](storage/damaged-record-passes-for-torn-write.md)
- [A server whose `files` directory is deleted never stores a file again](storage/deleted-files-directory.md)
- [The length in a fragment's header was used before it was checked](storage/fragment-header-sets-allocation.md)
- [A cluster with full disks never freed what was then deleted](storage/full-cluster-frees-nothing.md)
- [`rotate-key` waits without end while one server has a full disk](storage/full-disk-blocks-rotation.md)
- [The command line panics if its output is on a full disk](storage/full-output-disk-panics.md)
- [Object repair, and with it `node add`, never finishes while one disk is full](storage/full-server-blocks-object-repair.md)
- [Label changes use up the reserve of a full cluster](storage/label-changes-use-up-reserve.md)
- [A merge could exceed the pair limit of a segment at every attempt](storage/merge-exceeds-pair-limit.md)
- [One text blocks every seal](storage/nested-word-blocks-seals.md)
- [A segment that claimed an obsolete format passed every check, and repair spread it](storage/obsolete-header-skips-checks.md)
- [An open import postpones the purge past its deadline](storage/open-import-postpones-purge.md)
- [Passes and parts of a heavy merge or import stay without segments](storage/parts-of-heavy-builds-lack-segments.md)
- [Placement ignored free space, and left a server without a segment](storage/placement-ignores-free-space.md)
- [A proxy that normalizes paths selects another document](storage/proxy-changes-document-id.md)
- [A repair, a killed import or a gateway's restart kept a deleted content too long](storage/purge-misses-repairs-and-restarts.md)
- [The purge showed servers that a delete hit a document, and its shard](storage/purge-reveals-deleted-document.md)
- [Readers lose their snapshot in a compaction](storage/readers-lose-their-snapshot.md)
- [Rebalancing never ended under steady updates](storage/rebalancing-never-ends.md)
- [Label changes keep deleted content on the servers, and a rotation from finishing](storage/relabeling-keeps-old-object.md)
- [A removal discards the last intact fragments of an object](storage/removal-discards-last-intact-fragments.md)
- [Replaced disks were never refilled while the other servers had under 4 GiB free](storage/repair-waits-for-free-space.md)
- [Two full disks put all three replicas of a segment in one zone](storage/replicas-in-one-zone.md)
- [`compact` failed if a server restarted while it deleted its garbage](storage/restart-fails-compact.md)
- [Deleted data is never purged while gateways keep restarting](storage/restarts-postpone-purge.md)
- [Concurrent exports could make the cluster state exceed a frame](storage/scans-fill-the-cluster-state.md)
- [A segment's size revealed its number of distinct keywords](storage/segment-size-reveals-keyword-count.md)
- [A server changes a foreign data directory before it refuses it](storage/server-converts-foreign-identity.md)
- [`status` counted a server that could store no file as intact](storage/status-counts-read-only-directory.md)
- [An import acknowledged a large file that no scrub, `verify` or repair had seen](storage/streamed-file-is-unknown-to-repair.md)
- [Servers saw two sizes of one text list](storage/text-list-has-two-sizes.md)
- [Index loads, packing and S3 backups restart without end on a slow link](storage/transfers-restart-on-a-slow-link.md)
- [One file that a server could not unlink stopped its purge, and every key rotation](storage/undeletable-file-stops-purge.md)
- [A stored file that cannot be opened counted as intact](storage/unopenable-file-counts-as-intact.md)
- [Files that could not be opened flooded a server's log](storage/unopenable-files-flood-log.md)
- [Searches fail without end if only the gateway is cut off from a replica group](storage/unreachable-segment-is-not-rebuilt.md)
- [With a URL from the browser, `get` returns the web page](storage/url-fragment-returns-web-page.md)
- [`verify` accepts another server's `log/identity`](storage/verify-accepts-foreign-identity.md)
- [A replica without its last 64 bytes passes `verify`](storage/verify-accepts-missing-trailer.md)
- [`verify` passed while servers withheld all their fragments](storage/verify-ignores-withheld-fragments.md)
- [A second `verify` passes before the damage is repaired](storage/verify-passes-before-repair.md)
- [`verify` passes wrong parity fragments](storage/verify-skips-parity.md)

## updates

- [The retry of a bulk import stored its published parts again](updates/bulk-import-retry-applies-twice.md)
- [Pages in date order omitted documents whose dates never changed](updates/date-pages-omit-unchanged-documents.md)
- [Pages in date order repeated a document whose date changes](updates/date-pages-repeat-document.md)
- [A denied word refused imports for ever, and every text after an upgrade](updates/denied-word-refuses-imports-and-texts.md)
- [A complete atomic import was refused after a half-close](updates/disconnect-drops-atomic-import.md)
- [An import failed if disks were replaced while it received contents](updates/disk-replacements-fail-import.md)
- [The delete of a container that an import has yet to store leaves its members for a while](updates/early-delete-leaves-members.md)
- [An import line with an empty text erases a stored file](updates/empty-text-erases-content.md)
- [The fencing test took a late seal for a late change](updates/fencing-test-counted-a-late-seal.md)
- [The test of late attempts failed on a restore's slow retry](updates/fencing-test-fails-on-slow-restore.md)
- [A late attempt applied because the record of its retry was gone](updates/forgotten-retry.md)
- [Half of an emoji fails an import](updates/half-an-emoji-fails-an-import.md)
- [An import was acknowledged for work that another had skipped](updates/import-adopts-resumed-retry.md)
- [An import succeeds although its file was truncated meanwhile](updates/import-ignores-truncated-input.md)
- [An import names the wrong invalid line](updates/import-names-wrong-line.md)
- [An import loses the last line of an ID that is deleted meanwhile](updates/import-omits-last-line-of-an-id.md)
- [An import stores its documents after its gateway was cut off for over 10 s](updates/import-outlives-partition.md)
- [The rerun of a successful import fails](updates/import-rerun-fails.md)
- [An import and its retry both succeeded, and an ID kept its first line](updates/import-retry-kept-first-line.md)
- [A retried import omits a walled line in favor of a put that could not have replaced it](updates/import-retry-omits-walled-line.md)
- [An import did not recognize a retry that took another path](updates/import-retry-on-another-path.md)
- [The retry of an import was refused for a line that it has stored](updates/import-retry-refuses-stored-line.md)
- [Servers saw whether an import replaced a stored document](updates/import-reveals-replacement.md)
- [A document that is deleted during its import exists afterwards](updates/import-revives-deleted-document.md)
- [An import revives the members of a deleted container whose ID is used again](updates/import-revives-members-of-reused-id.md)
- [An import leaves a walled label on a container, but not on its members](updates/import-separates-labels-of-container-and-members.md)
- [An import undid the delete of anyone under a wall, and a deletion by query](updates/import-undoes-delete-of-equal-labels.md)
- [An import waited for the seal of a slow gateway](updates/import-waits-for-slow-seal.md)
- [An imported word matched a label query and a grant](updates/imported-word-matches-label.md)
- [Two different imports with the same first document conflict](updates/imports-with-same-first-document-conflict.md)
- [Invalid UTF-16 merges the IDs of an import](updates/invalid-utf16-merges-ids.md)
- [A late attempt that waited before its handler undid a later update](updates/late-attempt-waited-before-its-handler.md)
- [A late partition of an imported file revives deleted documents](updates/late-partition-revives-document.md)
- [A later batch of an import revived a deleted document](updates/later-batch-revives-deleted-document.md)
- [A later request of an import revives a deleted member](updates/later-request-revives-member.md)
- [The retry of a long import in batches put an ID's first line over its last](updates/long-batch-import-retry-restores-first-line.md)
- [A long import expired on a busy cluster](updates/long-import-expires.md)
- [A member keeps a label that a concurrent import removes from its container](updates/member-keeps-label-after-concurrent-import.md)
- [One slow server or gateway stopped all updates](updates/one-slow-process-stops-updates.md)
- [A very large imported document refuses every label change](updates/oversized-record-refuses-labels.md)
- [The retry of a PATCH reported a version that never existed](updates/patch-retry-reported-false-version.md)
- [A pause of 3 s fails a running import](updates/pause-fails-running-import.md)
- [An import's automatic retry revived a deleted document](updates/refused-import-forgets-deletes.md)
- [A client said that nothing was deleted after 2,000 deletions](updates/refused-retry-hid-first-attempt.md)
- [The release of a hold makes a running import drop a document](updates/released-hold-drops-imported-document.md)
- [A request that a proxy holds long enough applies again](updates/request-held-past-window-applies-again.md)
- [An import that was sent again acknowledged a line that it had skipped](updates/resent-import-omits-skipped-line.md)
- [The retry of a delete by query is refused after a match has changed](updates/resumed-delete-by-query-is-refused.md)
- [A resumed deletion by query exceeded `expected_count`](updates/resumed-deletion-exceeds-count.md)
- [The retry of an import yielded to its own unfinished attempt](updates/retry-yields-to-unfinished-import.md)
- [A revoked key got a reply from `/v1/import/buckets`](updates/revoked-key-gets-import-buckets.md)
- [A refusal took up to 60 s while seals began](updates/seals-prolong-refusal.md)
- [A retry whose first lines were slow applied everything again](updates/slow-import-retry-forgets-progress.md)
- [A slow update gets 503 if a seal begins meanwhile](updates/slow-update-is-not-repeated.md)
- [A job without a key that waited in a paused gateway undid later writes](updates/stalled-job-undoes-later-write.md)
- [The retry of an upload gets 409 across an upgrade](updates/upload-retry-across-upgrade-is-refused.md)
- [The retry of a valid import can be refused](updates/valid-import-retry-is-refused.md)
