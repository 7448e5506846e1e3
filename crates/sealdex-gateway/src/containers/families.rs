//! What an attachment takes from its message, which precedes it in a split.

use std::sync::Arc;

use sealdex_extract::FamilyLink;
use sealdex_text::ExtractedText;
use tempfile::TempPath;
use tokio::sync::OnceCell;

use super::members::SpooledMember;
use crate::drives::MemberOrigin;

/// A member of a family, which later ones may be attached to.
pub(super) struct Parent {
    key: String,
    pub file_name: String,
    pub path: Arc<TempPath>,
    origin: MemberOrigin,
    /// Its text and media type. The first member that needs them extracts them.
    pub extraction: OnceCell<(ExtractedText, String)>,
}

/// Follows the members of one file, in their order. It holds the path from the message of the
/// current family to the latest member.
#[derive(Default)]
pub(super) struct FamilyTracker(Vec<Arc<Parent>>);

impl FamilyTracker {
    /// Returns the messages that the next `member` is in, outermost first. The message of a family is
    /// in itself. Adds the labels that those inherit to `origin`.
    pub fn add_member(
        &mut self,
        member: &SpooledMember,
        origin: &mut MemberOrigin,
    ) -> Vec<Arc<Parent>> {
        if member.family == Some(FamilyLink::Attachment) {
            // It has the sender, the recipients and the subject of a message that anyone can write.
            origin.unverified_labels.append(&mut origin.protected_labels);
        }
        let next = member.family.map(|_| {
            Arc::new(Parent {
                key: member.key.clone(),
                file_name: member.file_name.clone(),
                path: member.path.clone(),
                origin: origin.clone(),
                extraction: OnceCell::new(),
            })
        });
        let (Some(FamilyLink::Attachment), Some(root)) = (member.family, self.0.first().cloned())
        else {
            self.0 = Vec::from_iter(next);
            return self.0.clone();
        };
        let has_member = |parent: &Arc<Parent>| {
            member.key.strip_prefix(&parent.key).is_some_and(|rest| rest.starts_with('/'))
        };
        self.0.retain(|parent| Arc::ptr_eq(parent, &root) || has_member(parent));
        let messages = self.0.clone();
        for Parent { origin: outer, .. } in messages.iter().map(|parent| &**parent) {
            origin.protected_labels.extend(outer.protected_labels.iter().cloned());
            origin.unverified_labels.extend(outer.unverified_labels.iter().cloned());
        }
        self.0.extend(next);
        messages
    }
}
