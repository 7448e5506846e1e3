//! The forms of a word: its root with other endings, if Snowball gives them the word's stem,
//! and its plain inflections, for which Snowball fails on short and unusual roots.
//!
//! They follow from the word alone, so no index has stems, and no hidden document changes them.

use std::str::FromStr;

use rust_stemmers::{Algorithm, Stemmer};

use crate::fold::fold_words;
use crate::term::{Term, strip_title_tag};

const MIN_ROOT_BYTES: usize = 2;
const MAX_WORD_BYTES: usize = 64;
/// English doubles these after a vowel, as in `transferred`.
const DOUBLED_CONSONANTS: [char; 9] = ['b', 'd', 'g', 'l', 'm', 'n', 'p', 'r', 't'];
const VOWELS: [char; 5] = ['a', 'e', 'i', 'o', 'u'];
/// A shorter word has only the forms that Snowball confirms.
const MIN_INFLECTED_BYTES: usize = 3;
/// These English words only look like inflections.
const UNINFLECTED_WORDS: [&str; 6] = ["news", "inning", "outing", "canning", "herring", "earring"];

/// The language whose endings and stems give a word's forms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants are names")]
pub enum Language {
    #[default]
    English,
    French,
    German,
    Spanish,
}

/// A name is that of no [`Language`].
#[derive(Debug, thiserror::Error)]
#[error("must be \"english\", \"french\", \"german\" or \"spanish\"")]
pub struct UnknownLanguage;

impl FromStr for Language {
    type Err = UnknownLanguage;

    fn from_str(name: &str) -> Result<Self, UnknownLanguage> {
        match &*name.to_lowercase() {
            "english" | "en" => Ok(Self::English),
            "french" | "fr" => Ok(Self::French),
            "german" | "de" => Ok(Self::German),
            "spanish" | "es" => Ok(Self::Spanish),
            _ => Err(UnknownLanguage),
        }
    }
}

impl Language {
    const ALL: [Self; 4] = [Self::English, Self::French, Self::German, Self::Spanish];

    /// Returns the sets of endings that one root can take. The first ending of each gives the base
    /// form, and `-` is the empty one.
    fn list_paradigms(self) -> &'static [&'static str] {
        match self {
            Self::English => &[
                "- s es ed ing ings ly ment ments ion ions ation ations able al als ive ance ence",
                "e es ed ing ings eing ely ement ements ion ions ation ations able al als ive ance ence",
                "ent ents ently ence ences ency encies",
                "ant ants antly ance ances ancy ancies",
                "y ies ied ying iable iance",
                "ble bles bly bility",
                "ate ates ated ating ately ation ations ative able",
            ],
            Self::French => &[
                "- s x e es",
                "er e es é ée és ées ez ant ait aient era eront ation ations ement ements",
                "ir i ie is ies it issent issant ira iront issement issements",
                "al aux ale ales",
                "if ifs ive ives",
                "eux euse euses",
                "ier iers ière ières",
            ],
            Self::German => &["- e en em er ern es s st est ung ungen", "e en er es s ung ungen"],
            Self::Spanish => &[
                "o a os as",
                "- e s es",
                "ar a an ó aron ará arán ado ada ados adas ando ación aciones amiento amientos",
                "er ir e en ió ieron erá irá ido ida idos idas iendo imiento imientos",
                "ión iones",
            ],
        }
    }

    /// Whether `word` is a function word, which has forms only on request. A phrase with
    /// alternatives for so common a word would read its positions in every text.
    pub(crate) fn is_function_word(self, word: &str) -> bool {
        let words = match self {
            Self::English => {
                "all and any are but for from had has her his its may not shall such that the \
                 their this was were which will with"
            }
            Self::French => "aux avec dans des est les par pas pour que qui son sur une",
            Self::German => "auf das dem den der des die ein eine fur ist mit nicht oder und von",
            Self::Spanish => "con del las los para por que una",
        };
        word.len() <= MIN_ROOT_BYTES || words.split_ascii_whitespace().any(|other| other == word)
    }

    /// Returns the folded `word` and then its other forms, folded and ascending.
    fn list_forms(self, word: &str) -> Vec<String> {
        let stemmer = Stemmer::create(match self {
            Self::English => Algorithm::English,
            Self::French => Algorithm::French,
            Self::German => Algorithm::German,
            Self::Spanish => Algorithm::Spanish,
        });
        let mut forms = Vec::new();
        for paradigm in self.list_paradigms() {
            let endings =
                Vec::from_iter(paradigm.split(' ').map(|ending| ending.trim_matches('-')));
            for &ending in &endings {
                // The stemmer needs the accents of an ending, which `word` has lost.
                let root = match ending.is_ascii() {
                    true => word.strip_suffix(ending),
                    false => word.strip_suffix(&fold_words(ending)),
                };
                let Some(root) = root.filter(|root| root.len() >= MIN_ROOT_BYTES) else { continue };
                let stem = stemmer.stem(&[root, ending].concat()).into_owned();
                let has_stem = |form: &String| stemmer.stem(form) == stem;
                for root in self.list_roots(root) {
                    let mut candidates = self.append_endings(root, &endings).into_iter();
                    if let Some(base) = candidates.next().filter(has_stem) {
                        forms.extend(candidates.filter(has_stem).chain([base]));
                    }
                }
            }
        }
        forms.extend(self.list_inflections(word));
        forms.iter_mut().filter(|form| !form.is_ascii()).for_each(|form| *form = fold_words(form));
        forms.retain(|form| form != word);
        forms.sort_unstable();
        forms.dedup();
        forms.insert(0, word.to_owned());
        forms
    }

    /// Returns each base form of which `word` is a plain inflection, with all of those.
    fn list_inflections(self, word: &str) -> Vec<String> {
        let roots = (0..=4).filter_map(|length| word.get(..word.len().checked_sub(length)?));
        let bases = roots.flat_map(|root| [root.to_owned(), format!("{root}e")]);
        let sets = bases.filter(|base| base.len() >= MIN_INFLECTED_BYTES).map(|base| {
            let mut forms = self.inflect_base(&base);
            forms.retain(|form| !UNINFLECTED_WORDS.contains(&&**form));
            forms.push(base);
            forms
        });
        sets.filter(|forms| forms.iter().any(|form| form == word)).flatten().collect()
    }

    /// Returns nothing if `base` looks like an inflected form itself.
    fn inflect_base(self, base: &str) -> Vec<String> {
        let has_suffix = |suffixes: &[&str]| suffixes.iter().any(|suffix| base.ends_with(suffix));
        let append = |root: &str, endings: &[&str]| {
            Vec::from_iter(endings.iter().map(|ending| [root, ending].concat()))
        };
        let root = &base[..base.len() - 1];
        match self {
            Self::English if has_suffix(&["ed", "ing", "y"]) => Vec::new(),
            Self::English
                if has_suffix(&["e"]) && root.contains(VOWELS) && !root.ends_with('e') =>
            {
                append(root, &["es", "ed", "ing"])
            }
            Self::English if has_suffix(&["as", "is", "us", "x"]) => append(base, &["es"]),
            Self::English if has_suffix(&["ss", "ch", "sh", "zz"]) => {
                append(base, &["es", "ed", "ing"])
            }
            Self::English if has_suffix(&["s"]) => Vec::new(),
            Self::English if has_suffix(&["dd", "ff", "gg", "rr", "tt"]) => {
                append(base, &["s", "ed", "ing"])
            }
            Self::French if has_suffix(&["el", "ien"]) => {
                [append(base, &["s"]), append(&[base, &base[root.len()..]].concat(), &["e", "es"])]
                    .concat()
            }
            // Only Snowball can tell that `hoped` is no form of `hop`.
            Self::English | Self::French if !has_suffix(&["s", "x"]) => append(base, &["s"]),
            Self::German if has_suffix(&["nis"]) => append(base, &["se", "sen", "ses"]),
            _ => Vec::new(),
        }
    }

    /// Returns `root`, and in English also the root without a doubled consonant.
    fn list_roots(self, root: &str) -> impl Iterator<Item = &str> {
        let (start, last) = root.split_at(root.len() - 1);
        let is_doubled = self == Self::English && start.ends_with(last);
        [root].into_iter().chain(is_doubled.then_some(start))
    }

    fn append_endings(self, root: &str, endings: &[&str]) -> Vec<String> {
        let mut forms = Vec::from_iter(endings.iter().map(|ending| [root, ending].concat()));
        if self == Self::English
            && endings[0].is_empty()
            && root.strip_suffix(DOUBLED_CONSONANTS).is_some_and(|start| start.ends_with(VOWELS))
        {
            forms.extend(
                ["ed", "ing", "ation", "ations"]
                    .map(|ending| [root, &root[root.len() - 1..], ending].concat()),
            );
        }
        forms
    }
}

/// Splits `term` into its field tag and its word, if that is a word of Latin letters in the text,
/// the file name or a subject.
pub(crate) fn split_inflectable(term: &str) -> Option<(&str, &str)> {
    let (tag, word) = term.split_at(usize::from(strip_title_tag(term.as_bytes()).is_some()));
    let is_word = word.bytes().all(|byte| byte.is_ascii_lowercase());
    (is_word && (1..=MAX_WORD_BYTES).contains(&word.len())).then_some((tag, word))
}

/// Returns the index `term`, and then the terms of its other forms.
pub fn list_word_forms(term: &str, language: Language) -> Vec<Term> {
    let Some((tag, word)) = split_inflectable(term) else { return vec![term.into()] };
    language.list_forms(word).iter().map(|form| [tag, form].concat().into()).collect()
}

/// Returns the length of the result of [`list_word_forms`] that `terms` start with, in any
/// language. It is 1 if they start with no list of several forms.
pub fn count_leading_forms<'a>(terms: impl Iterator<Item = &'a str> + Clone) -> usize {
    let mut leading = terms.clone();
    let Some((first, second)) = leading.next().zip(leading.next()) else { return 1 };
    if first.get(..MIN_ROOT_BYTES) != second.get(..MIN_ROOT_BYTES) {
        return 1;
    }
    let lists = Language::ALL.into_iter().map(|language| list_word_forms(first, language));
    let mut lists = lists.filter(|forms| forms.len() > 1);
    let forms =
        lists.find(|forms| terms.clone().take(forms.len()).eq(forms.iter().map(Term::as_str)));
    forms.map_or(1, |forms| forms.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_of_a_word_finds_the_others_and_no_other_word() {
        for (language, family, others) in [
            (Language::English, "lease leases leased leasing", "least leash"),
            (Language::English, "terminate terminates terminated terminating termination", "term"),
            (Language::English, "beneficiary beneficiaries", "benefit"),
            (Language::English, "indemnify indemnifies indemnified indemnifying", "indemnity"),
            (Language::English, "transfer transfers transferred transferring", "transfix"),
            (Language::English, "control controls controlled controlling", "contrast"),
            (Language::English, "assign assigns assigned assignment assignments", "assist"),
            (Language::English, "agree agrees agreed agreeing", "age"),
            (Language::English, "reasonable reasonably", "season"),
            (Language::English, "tax taxes taxed", "taxi"),
            (Language::English, "use uses used using", "us"),
            (Language::English, "hope hopes hoped hoping", "hop hopping"),
            (Language::English, "sue sues sued suing", "suit"),
            (Language::English, "add adds added adding", "aid"),
            (Language::English, "staff staffs staffed", "stay"),
            (Language::English, "boycott boycotted boycotting", "boy"),
            (Language::English, "alias aliases", "alien"),
            (Language::English, "nda ndas", "nd"),
            (Language::English, "new", "news"),
            (Language::English, "thing things", "the"),
            (Language::English, "fee fees", "feed"),
            (Language::English, "approve approved approval approvals", "approach"),
            (Language::English, "negligent negligence negligently", "neglect"),
            (Language::English, "cancel cancelled cancellation cancellations", "cancer"),
            (Language::German, "Ergebnis Ergebnisse Ergebnissen", "ergeben"),
            (Language::French, "contractuel contractuels contractuelle contractuelles", "contrat"),
            (Language::French, "loi lois", "loin"),
            (Language::German, "Vertrag Verträge Verträgen Vertrages Vertrags", "Vertrauen"),
            (Language::German, "kündigen Kündigung Kündigungen", "Kunde"),
            (Language::French, "résilier résilié résiliées résiliation", "résider"),
            (Language::French, "contrat contrats", "contre"),
            (Language::Spanish, "obligar obligado obligadas obligación obligaciones", "oblicuo"),
            (Language::Spanish, "contrato contratos", "contra"),
        ] {
            let fold_all = |words: &str| Vec::from_iter(words.split(' ').map(fold_words));
            for word in fold_all(family) {
                let forms = list_word_forms(&word, language);
                let is_form = |other: &String| forms.iter().any(|form| form == other);
                assert!(fold_all(family).iter().all(is_form), "{word}: {forms:?}");
                assert!(!fold_all(others).iter().any(is_form), "{word}: {forms:?}");
                let terms = forms.iter().map(Term::as_str).chain(["zone"]);
                assert_eq!(count_leading_forms(terms), forms.len(), "{word}");
            }
        }
    }
}
