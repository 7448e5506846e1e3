//! Lists each sender or recipient of a message once.
//!
//! The search fields have every spelling of one. An Outlook item has it in its recipient table, by
//! name in its display list, and often in its transport headers.

use std::collections::HashSet;

/// Returns the lowercase name and address of `mailbox`. One of them may be empty.
fn split_mailbox(mailbox: &str) -> (String, String) {
    let (name, address) = match mailbox.strip_suffix('>').and_then(|rest| rest.rsplit_once(" <")) {
        Some(parts) => parts,
        None if mailbox.contains('@') => ("", mailbox),
        None => (mailbox, ""),
    };
    (name.to_lowercase(), address.to_lowercase())
}

/// Joins `mailboxes` in their order, without a repeated address, and without a name that only
/// repeats that of an address.
pub(crate) fn join_mailboxes<'a>(mailboxes: impl IntoIterator<Item = &'a String>) -> String {
    let mailboxes = Vec::from_iter(mailboxes.into_iter().map(|text| (text, split_mailbox(text))));
    let addressed = mailboxes.iter().filter(|(_, (_, address))| !address.is_empty());
    // A display list separates names by semicolons, also within one name.
    let names: HashSet<&str> =
        addressed.flat_map(|(_, (name, _))| name.split(';').map(str::trim)).collect();
    let mut addresses = HashSet::new();
    let distinct = mailboxes.iter().filter(|(text, (name, address))| {
        let is_only_name = name.is_empty() || address.is_empty();
        !(is_only_name && names.contains(text.to_lowercase().as_str()))
            && (address.is_empty() || addresses.insert(address))
    });
    Vec::from_iter(distinct.map(|(text, _)| text.as_str())).join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_further_spellings_of_a_mailbox_are_omitted() {
        for (mailboxes, expected) in [
            ("Bob Ray <b@a.example>|Bob Ray|Ray, Bob <B@a.example>", "Bob Ray <b@a.example>"),
            ("'b@a.example' <b@a.example>|'b@a.example'", "'b@a.example' <b@a.example>"),
            ("b@a.example|Bob Ray|b@a.example", "b@a.example; Bob Ray"),
            ("Ray; Bob </O=FIRM/CN=BOB>|Ray|Bob|Ann", "Ray; Bob </O=FIRM/CN=BOB>; Ann"),
            ("Bob <b@a.example>|Bob <b@b.example>", "Bob <b@a.example>; Bob <b@b.example>"),
        ] {
            let mailboxes = Vec::from_iter(mailboxes.split('|').map(String::from));
            assert_eq!(join_mailboxes(&mailboxes), expected);
        }
    }
}
