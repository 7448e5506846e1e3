//! Reads and rewrites the [`Relation`] of a record.

use bytes::Bytes;
use foldhash::HashSet;
use sealdex_protocol::codec;
use sealdex_protocol::limits::MAX_FILE_NAME_BYTES;
use sealdex_text::query::Query;
use sealdex_text::stream::{Symbol, iter_symbols};
use sealdex_text::term::{HAS_MEMBERS, is_internal};
use sealdex_text::{ANALYZER_VERSION, ExtractedText};

use super::analysis::Analysis;
use super::contents::{ContentLocation, Contents};
use super::encode::Parts;
use super::history::{History, Predecessor};
use super::layout::{Details, HoldId, Record, RecordHeader, Version11Details, WELL_FORMED};
use super::relation::{PendingChange, Relation, Role};
use crate::document::{Body, BodyKind, Document};
use crate::error::{Error, Result, check_limit};

impl Record {
    /// Returns the record that stands for the deleted document `id`, without labels and content.
    pub fn encode_deleted(id: String, relation: Relation) -> Self {
        let body = Body::from_extracted_file(String::new(), Bytes::new(), ExtractedText::default());
        let record = Self::encode(&Document { id, keywords: Vec::new(), body });
        record.expect("an empty file is valid").replace_relation(Some(relation))
    }

    /// Returns `None` for an ordinary document.
    pub fn get_relation(&self) -> Option<Relation> {
        self.get_details()?.relation
    }

    pub fn get_role(&self) -> Role {
        self.get_relation().unwrap_or_default().role
    }

    /// Returns `None` unless this is a member, or a deleted one.
    pub fn get_container_id(&self) -> Option<&str> {
        self.get_role().get_container_id(self.get_header().id)
    }

    /// Returns the SHA-256 of the content, if it is known.
    pub fn get_content_hash(&self) -> Option<[u8; 32]> {
        self.get_details()?.content_hash
    }

    pub fn list_kept_holds(&self) -> Vec<HoldId> {
        self.get_details().and_then(|details| details.kept).unwrap_or_default().hold_ids
    }

    /// Whether this is a file with several members that nobody has tried to split.
    pub fn awaits_expansion(&self) -> bool {
        self.get_relation().is_none() && self.matches(&Query::from_term(HAS_MEMBERS))
    }

    /// Returns the words that an import has supplied for an unexpanded container, besides those of its
    /// content. An analysis ends with the name and the fields, and such words follow those.
    pub fn list_supplied_words(&self) -> Vec<String> {
        let details = self.get_details().unwrap_or_default();
        let BodyKind::File { name, .. } = self.get_kind() else { return Vec::new() };
        // Without an analysis, the words of the content have no position either.
        if details.analyzer_version == 0 {
            return Vec::new();
        }
        let indexes = iter_symbols(details.stream).filter_map(|symbol| match symbol {
            Symbol::Word(word_index) | Symbol::JoinedWord { word_index, .. } => Some(word_index),
            Symbol::Gap | Symbol::PartEnd => None,
        });
        let start = indexes.max().map_or(0, |index| index as usize + 1);
        let name_analysis = Analysis::from_file(&name, None);
        let is_supplied = |word: &&str| {
            !is_internal(word.as_bytes()) && !name_analysis.analyzer.contains_word(word)
        };
        self.list_words().into_iter().skip(start).filter(is_supplied).map(str::to_owned).collect()
    }

    /// Whether this is a container that has all the stored bytes of `old`, and further ones.
    pub fn extends_container(&self, old: &Self) -> bool {
        let pending = self.get_relation().and_then(|relation| relation.pending);
        let extended_hash = pending.and_then(|pending| pending.split_options.extended_hash);
        matches!(old.get_role(), Role::Container { .. })
            && (extended_hash.is_some_and(|hash| Some(hash) == old.get_content_hash())
                || self.find_predecessor(old).is_some_and(|predecessor| predecessor.is_extended))
    }

    /// Whether this version keeps searches from finding a content that `old` has, or lacks its bytes.
    pub fn conceals_content(&self, old: &Self) -> bool {
        let (new, old) = (self.get_relation().unwrap_or_default(), old.get_role());
        let lacks_bytes =
            |role: Role| role.is_deleted() || role.get_deleted_content_hash().is_some();
        lacks_bytes(new.role) && !lacks_bytes(old)
            || new.role.is_hidden() && !old.is_hidden() && new.get_stored_count() != Some(0)
    }

    /// Returns this version with `relation`. A [`Role::Container`] loses the analysis of its
    /// content, and the content itself if that is deleted.
    pub fn replace_relation(&self, relation: Option<Relation>) -> Self {
        let upgraded = self.upgrade();
        let mut parts = Parts::decode(&upgraded);
        let role = relation.as_ref().map(|relation| relation.role).unwrap_or_default();
        let has_bytes = matches!(role, Role::Container { deleted_content_hash: None, .. });
        let is_withheld = parts.details.version_11.is_content_withheld && has_bytes;
        if let Role::Container { .. } = role {
            let Details { labels, content_hash, source, kept, version_11, .. } = parts.details;
            parts.details = Details {
                analyzer_version: ANALYZER_VERSION,
                labels,
                content_hash,
                source,
                kept,
                version_11: Version11Details { history: version_11.history, ..Default::default() },
                ..Details::default()
            };
            parts.words.clear();
            parts.contents.text = None;
        } else if role == Role::Single && matches!(self.get_role(), Role::Container { .. }) {
            // The content has to be indexed.
            parts.details.analyzer_version = 0;
        }
        (parts.details.relation, parts.details.version_11.is_content_withheld) =
            (relation, is_withheld);
        if role.get_deleted_content_hash().is_some() {
            parts.contents = Contents { body: ContentLocation::Inline(Bytes::new()), text: None };
        }
        parts.encode()
    }

    /// Whether this is a container that has its bytes, and needs them for no split.
    pub fn has_split_content(&self) -> bool {
        let relation = self.get_relation().unwrap_or_default();
        matches!(relation.role, Role::Container { deleted_content_hash: None, .. })
            && relation.get_stored_count().is_none()
    }

    /// Returns this container without its bytes.
    pub fn delete_container_content(&self) -> Self {
        let mut relation = self.get_relation().unwrap_or_default();
        if let Role::Container { deleted_content_hash, .. } = &mut relation.role {
            deleted_content_hash.get_or_insert(self.get_content_hash().unwrap_or_default());
        }
        self.replace_relation(Some(relation))
    }

    /// See [`Version11Details::is_content_withheld`].
    pub fn is_content_withheld(&self) -> bool {
        self.get_details().is_some_and(|details| details.version_11.is_content_withheld)
    }

    pub fn set_content_withheld(&self, is_withheld: bool) -> Self {
        let mut parts = Parts::decode(self);
        parts.details.version_11.is_content_withheld = is_withheld;
        parts.encode()
    }

    pub fn get_history(&self) -> History {
        self.get_details().and_then(|details| details.version_11.history).unwrap_or_default()
    }

    /// Returns this container or member with `history`. No index term depends on that.
    pub fn replace_history(self, history: History) -> Self {
        let history = history.into_stored();
        let Some(mut details) = self.get_details().filter(|own| own.version_11.history != history)
        else {
            return self;
        };
        details.version_11.history = history;
        let mut rest = &self.0[..];
        codec::decode_next::<RecordHeader>(&mut rest).expect(WELL_FORMED);
        let header = &self.0[..self.0.len() - rest.len()];
        codec::decode_next::<&[u8]>(&mut rest).expect(WELL_FORMED);
        let details = codec::encode(&Bytes::from(codec::encode(&details)));
        Self([header, &details, rest].concat().into())
    }

    /// Returns the entry of the bytes of `old` among the predecessors of this container.
    pub fn find_predecessor(&self, old: &Self) -> Option<Predecessor> {
        let hash = old.get_content_hash().filter(|_| !self.conceals_content(old))?;
        let mut predecessors = self.get_history().predecessors.into_iter();
        predecessors.rfind(|predecessor| hash.starts_with(&predecessor.hash_prefix))
    }

    /// Records that this version is `old` under another ID, so that its members follow it.
    pub fn record_move(self, old: &Self) -> Result<Self> {
        let (id, old_id) = (self.get_id(), old.get_id());
        let Some(mut relation) = self.get_relation().filter(|_| id != old_id) else {
            return Ok(self);
        };
        if let Some(container_id) = old.get_container_id() {
            return Err(Error::from_input("id", format!("is a member of {container_id:?}")));
        } else if !relation.role.keeps_members() {
            return Ok(self);
        }
        check_limit("the ID of a container", id.len(), relation.get_max_id_bytes())?;
        relation.pending = Some(PendingChange {
            moved_from: Some(old_id),
            added_labels: self.subtract_labels(old),
            removed_labels: old.subtract_labels(&self),
            ..PendingChange::generate()
        });
        Ok(self.replace_relation(Some(relation)))
    }

    /// Like [`Self::replace_labels`] for distinct `labels` that a cluster has stored, without any limit.
    pub fn replace_stored_labels(&self, labels: Vec<&str>) -> Self {
        let upgraded = self.upgrade();
        let mut parts = Parts::decode(&upgraded);
        parts.details.labels = labels;
        parts.encode()
    }

    /// Returns the labels that `other` lacks.
    pub fn subtract_labels(&self, other: &Self) -> Vec<String> {
        let others = HashSet::from_iter(other.list_labels());
        self.list_labels()
            .into_iter()
            .filter(|label| !others.contains(label))
            .map(Into::into)
            .collect()
    }

    /// Returns this member under `id`, in the container with `container_id` and the file name
    /// `container_name`.
    pub fn move_member(
        &self,
        id: &str,
        container_id: &str,
        container_name: Option<&str>,
    ) -> Result<Self> {
        let new_name = match self.get_kind() {
            BodyKind::File { name, .. } => container_name
                .zip(name.split_once('/'))
                .map(|(container_name, (_, path))| format!("{container_name}/{path}")),
            _ => None,
        };
        let new_name = new_name.filter(|name| name.len() <= MAX_FILE_NAME_BYTES);
        let renamed = self.rename_file(id, "", new_name.as_deref())?;
        let mut parts = Parts::decode(&renamed);
        parts.details.source = self.get_details().and_then(|details| details.source);
        if let Some(Relation {
            role: Role::Member { suffix_bytes, .. } | Role::DeletedMember { suffix_bytes, .. },
            ..
        }) = &mut parts.details.relation
        {
            *suffix_bytes = (id.len() - container_id.len()) as u32;
        }
        Ok(parts.encode())
    }

    /// Returns this version with the inherited walls and holds of `other` besides its own.
    pub fn inherit_protection(self, other: &Self) -> Self {
        let walls = other.get_relation().unwrap_or_default().inherited_walls;
        let record = self.keep_holds(other.list_kept_holds());
        let Some(mut relation) = record.get_relation().filter(|_| !walls.is_empty()) else {
            return record;
        };
        relation.inherited_walls.extend(walls);
        relation.inherited_walls.sort_unstable();
        relation.inherited_walls.dedup();
        record.replace_relation(Some(relation))
    }

    /// Returns this version without its inherited walls, and without the kept holds `hold_ids`.
    pub fn release_protection(&self, hold_ids: &[HoldId]) -> Self {
        let mut parts = Parts::decode(self);
        if let Some(kept) = &mut parts.details.kept {
            kept.hold_ids.retain(|id| !hold_ids.contains(id));
        }
        parts.details.relation.iter_mut().for_each(|relation| relation.inherited_walls.clear());
        parts.encode()
    }
}
