//! What an attachment takes from its message, which precedes it in a split.

use std::sync::Arc;

use sealdex_extract::{FamilyLink, find_original_key};
use sealdex_text::ExtractedText;
use tempfile::TempPath;
use tokio::sync::OnceCell;

use super::members::SpooledMember;
use crate::drives::MemberOrigin;

/// A message whose attachments are members.
pub(super) struct Parent {
    key: String,
    pub file_name: String,
    pub path: Arc<TempPath>,
    origin: MemberOrigin,
    /// Its text and media type. The first member of the family that has to be stored extracts them.
    pub extraction: OnceCell<(ExtractedText, String)>,
}

/// Follows the members of one file, in their order.
#[derive(Default)]
pub(super) struct FamilyTracker(Option<Arc<Parent>>);

impl FamilyTracker {
    /// Returns the message of the family of the next `member`, and its
    /// [`original_keys`](sealdex_client::SplitMember::original_keys). Adds the origin of that message
    /// to `origin`.
    pub fn add_member(
        &mut self,
        member: &SpooledMember,
        origin: &mut MemberOrigin,
    ) -> (Option<Arc<Parent>>, Vec<String>) {
        if let (Some(FamilyLink::Attachment), Some(parent)) = (member.family, &self.0) {
            origin.add_origin(&parent.origin);
            let original = find_original_key(&parent.key);
            let copy = original.as_ref().map(|key| [key, &member.key[parent.key.len()..]].concat());
            return (
                self.0.clone(),
                [parent.key.clone()].into_iter().chain(original).chain(copy).collect(),
            );
        }
        self.0 = member.family.map(|_| {
            Arc::new(Parent {
                key: member.key.clone(),
                file_name: member.file_name.clone(),
                path: member.path.clone(),
                origin: origin.clone(),
                extraction: OnceCell::new(),
            })
        });
        (self.0.clone(), find_original_key(&member.key).into_iter().collect())
    }
}
