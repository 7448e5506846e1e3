//! Turns the paths of members into unique keys that can be part of a document's ID.

use foldhash::HashMap;

/// Without the number of a duplicate.
const MAX_PATH_BYTES: usize = 380;
pub(super) const MAX_ATTACHMENT_PATH_BYTES: usize = 300;
pub(super) const MAX_ATTACHMENT_NAME_BYTES: usize = 120;
const MAX_FILE_NAME_BYTES: usize = 255;
const HASH_DIGITS: usize = 16;

#[derive(Default)]
pub(super) struct MemberKeys {
    /// For the hash of each assigned key, how many members have asked for it.
    request_counts: HashMap<u128, u32>,
}

impl MemberKeys {
    /// Returns the key of the next member. Later members with one `path` get a
    /// number: `a.txt`, `a (2).txt`.
    pub(super) fn assign_key(&mut self, path: &str) -> String {
        self.number_duplicate(build_first_key(path))
    }

    /// Like [`Self::assign_key`], for the attachment at `path` of the message with `parent_key`.
    pub(super) fn assign_attachment_key(&mut self, parent_key: &str, path: &str) -> String {
        let path =
            shorten_text(&normalize_path(path).replace("!/", "_/"), MAX_ATTACHMENT_PATH_BYTES);
        self.number_duplicate(format!("{parent_key}!/{path}"))
    }

    /// Returns one component of a path that no other attachment of the message has.
    pub(super) fn assign_attachment_name(&mut self, name: &str) -> String {
        let name = normalize_path(&name.replace(['/', '\\'], "_"));
        self.number_duplicate(shorten_text(&name, MAX_ATTACHMENT_NAME_BYTES))
    }

    fn number_duplicate(&mut self, shortened_path: String) -> String {
        let name_offset = shortened_path.rfind('/').map_or(0, |offset| offset + 1);
        let extension_offset = shortened_path.rfind('.').filter(|&offset| offset > name_offset);
        let (stem, extension) =
            shortened_path.split_at(extension_offset.unwrap_or(shortened_path.len()));
        loop {
            let number = self.count_request(&shortened_path);
            if number == 1 {
                break shortened_path;
            }
            let numbered_path = format!("{stem} ({number}){extension}");
            if self.count_request(&numbered_path) == 1 {
                break numbered_path;
            }
        }
    }

    fn count_request(&mut self, key: &str) -> u32 {
        let hash = *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes");
        let count = self.request_counts.entry(u128::from_le_bytes(hash)).or_default();
        *count += 1;
        *count
    }
}

/// Returns the key of the first member with `path`.
pub(super) fn build_first_key(path: &str) -> String {
    shorten_text(&normalize_path(path), MAX_PATH_BYTES)
}

pub(super) fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.to_owned() } else { format!("{directory}/{name}") }
}

pub(super) fn get_file_name(path: &str) -> String {
    shorten_text(normalize_path(path).rsplit('/').next().unwrap_or_default(), MAX_FILE_NAME_BYTES)
}

/// Removes what a URL or an exported archive would interpret. Old programs separate with `\`.
fn normalize_path(path: &str) -> String {
    let components = path.split(['/', '\\']).filter(|name| !["", ".", ".."].contains(name));
    let path = Vec::from_iter(components).join("/").replace(char::is_control, "_");
    if path.is_empty() { "unnamed".to_owned() } else { path }
}

/// Replaces the middle of a longer `text` than `max_bytes` with a hash.
fn shorten_text(text: &str, max_bytes: usize) -> String {
    if text.len() <= max_bytes {
        return text.to_owned();
    }
    let side_bytes = (max_bytes - HASH_DIGITS - "~~".len()) / 2;
    let start = &text[..text.floor_char_boundary(side_bytes)];
    let end = &text[text.ceil_char_boundary(text.len() - side_bytes)..];
    format!("{start}~{}~{end}", &blake3::hash(text.as_bytes()).to_hex()[..HASH_DIGITS])
}
