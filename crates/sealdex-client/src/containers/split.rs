//! Stores the members of a container's file. The caller splits the file, because the parsers are
//! not part of this library.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_MATCH_BATCH_BYTES;
use sealdex_protocol::version::Version;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Grammar;
use sealdex_text::{ExtractedText, LabelSelection};

use super::change::ContainerChange;
use super::matching::{Decision, MemberSummary, Placement};
use super::plan::{MemberLabels, MemberPlan, find_stored_path};
use super::queries::{build_member_query, hash_member_key, list_member_ids, select_members};
use super::refusals::{DELETED_PART_WARNING, build_refusal_key, is_refusal};
use super::replacement::create_deletion;
use crate::cluster::run_blocking;
use crate::document::hash_content;
use crate::holds::HoldTable;
use crate::indexer::check_build_memory;
use crate::record::Record;
use crate::record::history::History;
use crate::record::relation::{
    FamilyRole, IS_DELETED, MEMBER_SEPARATOR, PendingChange, Relation, Role,
};
use crate::update::{Records, Uploaded};
use crate::{Body, Client, Document, Error, Restriction, Result, StoredDocument};

/// The number of members whose [`SplitMember::body`] is awaited at once.
pub const MAX_CONCURRENT_MEMBERS: usize = 8;
/// If an import has supplied more words for a container, only its first member gets them.
const MAX_SHARED_WORDS: usize = 1000;

/// One member of a file.
pub struct SplitMember<F> {
    /// What [`ContainerSplit::match_members`] has got for it.
    pub summary: MemberSummary,
    /// Whether an equal file or member was deleted. See [`Body::apply_copy_rules`].
    pub is_copy_of_deleted: bool,
    /// Whether that holds for another version of it, or for a file that remains in it.
    pub has_deleted_part: bool,
    /// The labels that it gets besides the container's, if its bytes are new.
    pub inherited_labels: Vec<String>,
    /// Gives its [`Body::File`]. It is awaited only if the member has to be stored.
    pub body: F,
}

/// A member that has to be stored.
struct ChangedMember<F> {
    /// The value of [`ContainerSplit::seen_count`] after it.
    seen_count: u64,
    /// The IDs that it may have, in the order of preference.
    ids: Vec<String>,
    placement: Placement,
    summary: MemberSummary,
    labels: MemberLabels,
    /// Or the warning of the empty member that stands for it.
    body: Result<F, &'static str>,
}

/// The split of one version of a container. Its methods fail with [`Error::Superseded`] if another
/// client has finished it, or the container has changed.
pub struct ContainerSplit {
    change: ContainerChange,
    document: StoredDocument,
    /// The container with only its labels, walls and holds.
    template: Arc<Record>,
    /// See [`Record::list_supplied_words`].
    supplied_words: Vec<String>,
    /// The members that existed at the start.
    live_ids: Vec<String>,
    deleted_ids: HashSet<String>,
    /// `None` until those are matched with the file.
    plan: Option<MemberPlan>,
    /// The start of the keys of the attachments of the last message that a deletion has kept out.
    omitted_prefix: Option<String>,
    /// The number of members of the file so far, and of those among them that are deleted.
    seen_count: u64,
    deleted_count: u64,
}

/// Members that are encoded, but not committed yet.
#[derive(Default)]
struct MemberBatch {
    /// Each with the labels that its stored version loses.
    records: HashMap<DocumentHash, (Record, Vec<String>)>,
    streamed: Vec<Uploaded>,
    byte_count: usize,
}

impl Client {
    /// Applies the pending change of the container `id` as far as that needs no parser, and returns
    /// the split that remains. If `id` is a container of an earlier release, its members inherit its
    /// holds, and those of `denied_keywords` that cover it.
    pub async fn open_split(
        &self,
        id: &str,
        denied_keywords: Vec<(String, Grammar)>,
    ) -> Result<Option<ContainerSplit>> {
        if self.get_document(id).await?.is_some_and(|stored| stored.record.awaits_expansion()) {
            self.begin_expansion(id, denied_keywords).await?;
        }
        let Some(change) = self.apply_pending_change(id).await? else { return Ok(None) };
        let document = self.get_document(id).await?.ok_or(Error::Superseded)?;
        let relation = document.record.get_relation().unwrap_or_default();
        if relation.pending.as_ref().is_none_or(|pending| pending.id != change.pending.id) {
            return Err(Error::Superseded);
        }
        let relation = Relation { role: Role::NEW_CONTAINER, ..relation };
        let live_ids = self.list_matching_ids(build_member_query(id)).await?;
        let deleted_ids = match change.pending.restores_whole_file() {
            true => Vec::new(),
            false => self.list_matching_ids(select_members(id, &[IS_DELETED])).await?,
        };
        Ok(Some(ContainerSplit {
            template: Arc::new(document.record.replace_relation(Some(relation))),
            supplied_words: document.record.list_supplied_words(),
            plan: (live_ids.is_empty() && deleted_ids.is_empty()).then(MemberPlan::default),
            live_ids,
            deleted_ids: HashSet::from_iter(deleted_ids),
            omitted_prefix: None,
            seen_count: 0,
            deleted_count: 0,
            change,
            document,
        }))
    }

    /// Fails if a hold covers a member of `container` that a new file with `members` would remove or
    /// change, or if it would once the member has the file's `labels`, which come first. An unread
    /// member survives only if the file `is_extension` of the stored one, because its bytes are unknown.
    pub async fn check_surviving_members(
        &self,
        container: &StoredDocument,
        (members, labels): (Vec<MemberSummary>, &[String]),
        is_extension: bool,
        restriction: &Restriction,
    ) -> Result<()> {
        let (id, labeled) = (&container.id, container.record.replace_labels(labels)?);
        let (mut copy_counts, mut former_keys) =
            (HashMap::<_, usize>::default(), HashSet::default());
        let mut content_hashes = HashMap::default();
        for MemberSummary { key, path, content_hash, former_keys: keys, .. } in members {
            *copy_counts.entry((hash_member_key(&path), content_hash)).or_default() += 1;
            content_hashes.insert(hash_member_key(&key), content_hash);
            former_keys.extend(keys);
            tokio::task::coop::consume_budget().await;
        }
        let copy_counts = Mutex::new(copy_counts);
        // The error of a hold must not depend on members that the caller may not see.
        self.count_allowed_members(id, restriction).await?;
        let holds = self.0.holds.load_table(&self.0.cluster)?;
        let keep_if_equal = |old: &Record| {
            let (old_id, content_hash) = (old.get_id(), old.get_content_hash().unwrap_or_default());
            let key = &old_id[id.len() + MEMBER_SEPARATOR.len()..];
            let path_hash = hash_member_key(&find_stored_path(old, key));
            let has_copy = match copy_counts.lock().get_mut(&(path_hash, content_hash)) {
                Some(count) => count.checked_sub(1).map(|remaining| *count = remaining).is_some(),
                None => content_hashes.get(&hash_member_key(key)) == Some(&content_hash),
            };
            let is_unread = matches!(old.get_role(), Role::Member { is_unread: true, .. });
            let is_equal = has_copy && (is_extension || !is_unread)
                || former_keys.contains(FamilyRole::Attachment.get_family_id(key));
            Ok((is_equal || is_refusal(old)).then(|| old.clone()))
        };
        let added_labels = labeled.subtract_labels(&container.record);
        self.check_labeled_replacements(id, &added_labels, (restriction, &holds), keep_if_equal)
            .await
    }
}

impl ContainerSplit {
    /// Returns the container, whose content is the file to split.
    pub fn get_document(&self) -> &StoredDocument {
        &self.document
    }

    /// Whether the split needs [`SplitMember::is_copy_of_deleted`] and [`SplitMember::inherited_labels`].
    pub fn has_copy_rules(&self) -> bool {
        self.change.pending.split_options.inherits_labels || self.inherits_only_own_labels()
    }

    /// Whether the labels of other containers and of files stay out of [`SplitMember::inherited_labels`].
    pub fn inherits_only_own_labels(&self) -> bool {
        self.change.pending.split_options.inherits_own_labels
    }

    /// Whether [`Self::match_members`] has to precede [`Self::store_members`], because members exist.
    pub fn needs_matching(&self) -> bool {
        self.plan.is_none()
    }

    /// Matches the stored members with all `members` of the file, in its order. It writes nothing.
    /// `protected_labels` are those that a wall denies or a hold selects.
    pub async fn match_members(
        &mut self,
        members: Vec<MemberSummary>,
        protected_labels: LabelSelection,
    ) -> Result<()> {
        let ids = (&std::mem::take(&mut self.live_ids)[..], &self.deleted_ids);
        let plan = MemberPlan::load(&self.change, &self.template, ids, members, protected_labels);
        self.plan = Some(plan.await?);
        Ok(())
    }

    /// Stores the next `members` of the file, except those that are deleted or unchanged.
    pub async fn store_members<E: From<Error>, F: Future<Output = Result<Body, E>>>(
        &mut self,
        members: Vec<SplitMember<F>>,
    ) -> Result<(), E> {
        let mut plan = self.plan.take().expect("`match_members` precedes this if it is needed");
        let changed = members.into_iter().map(|member| self.decide_member(&mut plan, member));
        let changed: Result<Vec<_>> = changed.filter_map(Result::transpose).collect();
        let replaced_labels = &self.plan.insert(plan).replaced_labels.clone();
        let changed = self.select_available_ids(changed?).await?;
        let (client, template) = (&self.change.client, &self.template);
        let (container_id_bytes, supplied_words) = (self.change.id.len(), &self.supplied_words);
        let encode_member = async |(id, changed): (String, ChangedMember<F>)| {
            let ChangedMember { seen_count, placement, summary, mut labels, body, .. } = changed;
            let suffix_bytes = (id.len() - container_id_bytes) as u32;
            let role = Role::Member { suffix_bytes, is_unread: summary.is_unread };
            let (client, template) = (client.clone(), template.clone());
            let mut body = match body {
                Ok(body) => body.await?,
                Err(warning) => {
                    let extracted =
                        ExtractedText { warning: Some(warning.into()), ..ExtractedText::default() };
                    Body::from_extracted_file(summary.key, Bytes::new(), extracted)
                }
            };
            let family_role = summary.family_role.filter(|_| id.ends_with(&placement.key));
            if let Body::File { extracted: Some(extracted), words, .. } = &mut body {
                if supplied_words.len() <= MAX_SHARED_WORDS || seen_count == 1 {
                    words.extend_from_slice(supplied_words);
                }
                if family_role != summary.family_role {
                    let cause = "another document has its ID, so it is in no family";
                    extracted.warning = Some(
                        extracted.warning.iter().fold(cause.into(), |all, next| all + "; " + next),
                    );
                }
                if !placement.is_same_content {
                    let is_attachment = summary.family_role == Some(FamilyRole::Attachment);
                    let ExtractedText { fields, members, .. } = extracted;
                    labels.add_unverified(replaced_labels.list_labels(
                        fields,
                        members,
                        is_attachment,
                    ));
                }
            }
            body.set_relation(Relation { role, family_role, ..Relation::default() });
            let document = Document { id, keywords: labels.added, body };
            let was_whole = placement.was_in_message
                && family_role == Some(FamilyRole::Parent)
                && client.has_cluster_version(Version::V11);
            let history =
                History { given_folders: labels.given_folders, was_whole, ..History::default() };
            let encode = move || {
                let (record, uploaded) = encode_member(&client, &template, document)?;
                Ok::<_, Error>((record.replace_history(history), uploaded))
            };
            Ok::<_, E>((seen_count, labels.removed, run_blocking(usize::MAX, encode).await??))
        };
        let tasks = Vec::from_iter(changed.into_iter().map(encode_member));
        let mut encoded = futures::stream::iter(tasks).buffered(MAX_CONCURRENT_MEMBERS);
        // Each batch rewrites the container, which has all of the text until it is expanded.
        let max_bytes = MAX_MATCH_BATCH_BYTES.max(self.change.record.0.len());
        let mut batch = MemberBatch::default();
        while let Some(result) = encoded.next().await {
            let (seen_count, removed_labels, (record, uploaded)) = result?;
            batch.byte_count += record.0.len();
            batch.streamed.extend(uploaded);
            let hash = client.0.cluster.keys.hash_document_id(record.get_header().id);
            batch.records.insert(hash, (record, removed_labels));
            if batch.byte_count >= max_bytes
                || batch.records.len() >= client.get_max_batch_members()
            {
                self.commit_members(std::mem::take(&mut batch), seen_count).await?;
            }
        }
        if self.seen_count > self.change.pending.stored_count.unwrap_or(0) {
            self.commit_members(batch, self.seen_count).await?;
        }
        Ok(())
    }

    /// Ends the split. If it `is_complete`, this deletes the members that the file lacks. Returns
    /// the number of members of the file that stay deleted.
    pub async fn finish(self, is_complete: bool) -> Result<u64> {
        let Self { change, document, plan, deleted_count, .. } = self;
        if let Some(plan) = plan.filter(|_| is_complete) {
            change.delete_members(&Vec::from_iter(plan.vanished_ids)).await?;
        }
        change.finish_split(&document, deleted_count).await?;
        Ok(deleted_count)
    }

    /// Makes the file an ordinary document, because it cannot be split.
    pub async fn keep_single_document(self) -> Result<()> {
        let replace_container = |record: &Record, relation| {
            let relation =
                Relation { role: Role::Single, pending: Some(create_deletion(false)), ..relation };
            Some(record.replace_relation(Some(relation)))
        };
        self.change.commit_container(replace_container).await?;
        self.change.client.apply_pending_change(&self.change.id).await.map(drop)
    }

    /// Returns the next `member` of the file if it has to be stored.
    fn decide_member<F>(
        &mut self,
        plan: &mut MemberPlan,
        member: SplitMember<F>,
    ) -> Result<Option<ChangedMember<F>>> {
        let SplitMember {
            mut summary,
            is_copy_of_deleted,
            has_deleted_part,
            inherited_labels,
            body,
        } = member;
        let options = self.change.pending.split_options;
        // No admin has decided that the folders of an earlier release's mailbox grant access.
        summary.has_unverified_folders |= options.inherits_own_labels;
        let mut decision = match plan.get_decision(self.seen_count as usize, &summary) {
            Some(decision) => decision,
            // It stands for the rest of a file whose walk has timed out this time.
            None if summary.is_unread && summary.content_hash == hash_content(&[]) => {
                plan.vanished_ids.clear();
                Decision::Store(Placement::for_new_member(summary.key.clone()))
            }
            None => {
                let reason = format!("two readings of {:?} differ; retry", self.change.id);
                return Err(Error::Unavailable { reason });
            }
        };
        self.seen_count += 1;
        let is_attachment = summary.family_role == Some(FamilyRole::Attachment);
        self.omitted_prefix.take_if(|prefix| !is_attachment || !summary.key.starts_with(&*prefix));
        if let Decision::Store(placement) = &decision
            && !placement.is_same_content
            && !placement.was_in_message
        {
            if self.omitted_prefix.is_some() || options.skips_deleted && is_copy_of_deleted {
                plan.vanished_ids.extend(plan.get_stored_id(placement).cloned());
                decision = Decision::Deleted(None);
            } else if options.skips_deleted && has_deleted_part {
                decision = Decision::Refused(DELETED_PART_WARNING);
            }
            if !matches!(decision, Decision::Store(_)) {
                let separator = if is_attachment { "/" } else { MEMBER_SEPARATOR };
                self.omitted_prefix.get_or_insert([&summary.key, separator].concat());
            }
        }
        self.deleted_count +=
            u64::from(matches!(decision, Decision::Deleted(_) | Decision::Refused(_)));
        let (placement, body) = match decision {
            Decision::Deleted(_) | Decision::Kept => return Ok(None),
            Decision::Store(placement) => (placement, Ok(body)),
            Decision::Refused(warning) => {
                let (key, content_hash) = (build_refusal_key(&summary.key), hash_content(&[]));
                summary = MemberSummary {
                    key,
                    content_hash,
                    is_unread: false,
                    family_role: None,
                    ..summary
                };
                (Placement::for_new_member(summary.key.clone()), Err(warning))
            }
        };
        let ids = match plan.get_stored_id(&placement) {
            Some(id) => vec![id.clone()],
            None => Vec::from_iter(list_member_ids(&self.change.id, &placement.key)),
        };
        ids.iter().for_each(|id| _ = plan.vanished_ids.remove(id));
        if ids.iter().any(|id| self.deleted_ids.contains(id))
            || self.seen_count <= self.change.pending.stored_count.unwrap_or(0)
        {
            return Ok(None);
        }
        let labels = plan.choose_labels(
            &summary,
            &placement,
            inherited_labels,
            &self.template.list_labels(),
        );
        let seen_count = self.seen_count;
        Ok(labels.map(|labels| ChangedMember { seen_count, ids, placement, summary, labels, body }))
    }

    /// Returns each of `members` with the first of its IDs that no other document has.
    async fn select_available_ids<F>(
        &self,
        members: Vec<ChangedMember<F>>,
    ) -> Result<Vec<(String, ChangedMember<F>)>> {
        let new_members = members.iter().filter(|member| member.placement.stored.is_none());
        let ids = Vec::from_iter(new_members.flat_map(|member| &member.ids));
        let stored = self.change.client.get_documents(&ids).await?;
        let stored = HashMap::from_iter(stored.iter().map(|stored| (&stored.id, &stored.record)));
        let select_id = |member: ChangedMember<F>| {
            let MemberSummary { key, content_hash, .. } = &member.summary;
            let is_available = |id: &&String| {
                stored
                    .get(id)
                    .is_none_or(|old| may_become_member(old, &self.change.id, *content_hash))
            };
            let reason = format!("of the member {key:?} belongs to another document");
            let id = member.ids.iter().find(is_available).cloned();
            Ok((id.ok_or_else(|| Error::from_input("the ID", reason))?, member))
        };
        members.into_iter().map(select_id).collect()
    }

    /// Commits `batch`, and records that the first `stored_count` members of the file are stored.
    async fn commit_members(&self, batch: MemberBatch, stored_count: u64) -> Result<()> {
        let MemberBatch { records, streamed, .. } = batch;
        let (hashes, id) = (Vec::from_iter(records.keys().copied()), self.change.id.clone());
        let (template, is_restored) =
            (self.template.clone(), self.change.pending.restores_whole_file());
        let decide = move |stored: &Records, _: &HoldTable| {
            let replace_member = |(new, removed_labels): &(Record, Vec<String>),
                                  old: Option<&Record>| {
                let old = old.filter(|old| !(is_restored && old.get_role().is_deleted()));
                let Some(old) = old else { return Ok(new.clone()) };
                let content_hash = new.get_content_hash().unwrap_or_default();
                if !may_become_member(old, &id, content_hash) || old.get_role().is_deleted() {
                    return Err(Error::Superseded);
                }
                let mut labels = Vec::from_iter(old.list_labels().into_iter().map(str::to_owned));
                labels.retain(|label| !removed_labels.contains(label));
                labels.extend(new.subtract_labels(&template));
                let mut history = new.get_history();
                history.given_folders.extend(old.get_history().given_folders);
                history.given_folders.sort_unstable();
                history.given_folders.dedup();
                Ok(new.replace_labels(&labels)?.replace_history(history).inherit_protection(old))
            };
            let writes = records
                .iter()
                .map(|(&hash, new)| Ok((hash, Some(replace_member(new, stored.get(&hash))?))));
            writes.collect()
        };
        let record_progress = move |pending: &mut PendingChange| {
            pending.stored_count = pending.stored_count.max(Some(stored_count));
        };
        self.change.commit_members(hashes, &streamed, decide, record_progress).await
    }
}

/// Whether a member of `container_id` with `content_hash` may replace `old`, which has its ID. An
/// ordinary document with the same bytes comes from an import that has dropped its analysis.
fn may_become_member(old: &Record, container_id: &str, content_hash: [u8; 32]) -> bool {
    old.get_container_id() == Some(container_id)
        || old.get_relation().is_none() && old.get_content_hash() == Some(content_hash)
}

/// Returns the record of a new member, and the upload of its content if that was streamed.
fn encode_member(
    client: &Client,
    template: &Record,
    mut document: Document,
) -> Result<(Record, Option<Uploaded>)> {
    document.keywords.splice(..0, template.list_labels().into_iter().map(str::to_owned));
    let mut record = Record::encode(&document)?;
    // One member must not keep all others from being stored.
    if let Err(error) = check_build_memory(&record, &client.0.cluster.memory) {
        let warning = Some(format!("its text is not indexed: {error}"));
        document.body.add_extraction(ExtractedText { warning, ..ExtractedText::default() }, None);
        record = Record::encode(&document)?;
    }
    Ok((record.inherit_protection(template), document.body.into_uploaded()))
}
