//! The canonical form in which keywords are compared.

use std::borrow::Cow;

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};

/// Trims `keyword` and applies NFKC and full Unicode case folding.
///
/// The function is idempotent, and does not allocate for lowercase ASCII.
#[inline]
pub fn normalize_keyword(keyword: &str) -> Cow<'_, str> {
    // A fold has no early exit, so the compiler vectorizes it.
    let is_canonical = keyword.bytes().fold(true, |is_canonical, byte| {
        is_canonical & byte.is_ascii_graphic() & !byte.is_ascii_uppercase()
    });
    if is_canonical {
        return Cow::Borrowed(keyword);
    }
    // Trimming comes last because NFKC can produce a leading space.
    match fold_text(keyword) {
        Cow::Borrowed(folded) => Cow::Borrowed(folded.trim()),
        Cow::Owned(folded) if folded.trim().len() == folded.len() => Cow::Owned(folded),
        Cow::Owned(folded) => Cow::Owned(folded.trim().to_owned()),
    }
}

/// Applies NFKC and case folding, without trimming.
pub(crate) fn fold_text(text: &str) -> Cow<'_, str> {
    if !text.is_ascii() {
        // Decomposition exposes capitals (℡ is TEL), and folding can undo composition.
        let decomposed = DecomposingNormalizer::new_nfkd().normalize(text);
        let folded = CaseMapper::new().fold_string(&decomposed);
        Cow::Owned(ComposingNormalizer::new_nfkc().normalize(&folded).into_owned())
    } else if text.bytes().any(|byte| byte.is_ascii_uppercase()) {
        Cow::Owned(text.to_ascii_lowercase())
    } else {
        Cow::Borrowed(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maps_equivalent_spellings_to_one_form() {
        for (keyword, expected) in [
            (" Client:ACME\r\n", "client:acme"),
            ("force majeure", "force majeure"),
            ("\u{a0}Force\u{a0}Majeure\u{3000}", "force majeure"),
            ("CAFE\u{301}", "café"),
            ("Straße", "strasse"),
            ("ΟΔΟΣ", "οδοσ"),
            ("οδος", "οδοσ"),
            ("ﬁling", "filing"),
            ("ＡＣＭＥ２", "acme2"),
            ("℡", "tel"),
            (" \t", ""),
        ] {
            assert_eq!(normalize_keyword(keyword), expected);
        }
    }

    #[test]
    fn is_idempotent_for_every_character() {
        for character in char::MIN..=char::MAX {
            let keyword = format!("{character}a{character}");
            let normalized = normalize_keyword(&keyword);
            assert_eq!(normalize_keyword(&normalized), normalized, "{character:?}");
        }
    }
}
