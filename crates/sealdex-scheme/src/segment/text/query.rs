//! Divides a pattern into the phrases whose lists hold all its matches.

use sealdex_text::query::Pattern;
use sealdex_text::term::Term;

/// A sequence with more spellings, such as many hyphenated words, is divided.
const MAX_SPELLINGS: usize = 8;

/// A condition that text lists decide.
pub struct TextQuery(pub(super) Form);

pub(super) enum Form {
    Prefix(Term),
    Pattern(Pattern, Selection),
}

/// What a match of a pattern contains.
pub(super) enum Selection {
    /// Patterns without parts, in a row.
    Phrase(Vec<Pattern>),
    All(Vec<Selection>),
    Any(Vec<Selection>),
    /// The first. Whether it is a match depends on where the second occurs, if at all.
    Unless(Box<[Selection; 2]>),
}

impl TextQuery {
    /// Returns the query for the documents with a word that starts with `prefix`.
    pub fn from_prefix(prefix: &Term) -> Self {
        Self(Form::Prefix(prefix.clone()))
    }

    /// Returns the query for the documents with a match of `pattern`.
    pub fn from_pattern(pattern: &Pattern) -> Self {
        Self(Form::Pattern(pattern.clone(), Selection::new(pattern)))
    }
}

impl Selection {
    /// A phrase of the result that is in no [`Self::All`] is a match of `pattern` by itself.
    fn new(pattern: &Pattern) -> Self {
        let parts = pattern.get_parts().iter().map(Self::new);
        match pattern {
            Pattern::Near { .. } => Self::All(parts.collect()),
            Pattern::NotNear { operands, .. } => {
                Self::Unless(operands.each_ref().map(Self::new).into())
            }
            Pattern::Any(_) => Self::Any(parts.collect()),
            Pattern::Sequence(_) => Self::concatenate_parts(parts),
            leaf => Self::Phrase(vec![leaf.clone()]),
        }
    }

    /// Lists each spelling of the sequence, because its pairs are much rarer than its words.
    fn concatenate_parts(parts: impl Iterator<Item = Self>) -> Self {
        let mut finished = Vec::new();
        let mut spellings = Vec::<Vec<Pattern>>::new();
        let finish_spellings = |spellings: &mut Vec<_>| {
            (!spellings.is_empty())
                .then(|| Self::Any(spellings.drain(..).map(Self::Phrase).collect()))
        };
        for part in parts {
            let mut endings = Vec::new();
            let has_only_phrases = part.collect_phrases(&mut endings);
            if !has_only_phrases || endings.len() > MAX_SPELLINGS / spellings.len().max(1) {
                finished.extend(finish_spellings(&mut spellings));
            }
            match endings[..] {
                _ if !has_only_phrases => finished.push(part),
                _ if spellings.is_empty() => spellings.extend(endings.into_iter().map(Vec::from)),
                [ending] => spellings.iter_mut().for_each(|start| start.extend_from_slice(ending)),
                _ => {
                    for start in std::mem::take(&mut spellings) {
                        spellings.extend(endings.iter().map(|ending| [&start, *ending].concat()));
                    }
                }
            }
        }
        finished.extend(finish_spellings(&mut spellings));
        if finished.len() == 1 { finished.remove(0) } else { Self::All(finished) }
    }

    /// Appends the alternatives to `phrases`, and returns whether each is a phrase.
    fn collect_phrases<'a>(&'a self, phrases: &mut Vec<&'a [Pattern]>) -> bool {
        match self {
            Self::Phrase(leaves) => {
                phrases.push(leaves);
                true
            }
            Self::Any(parts) => parts.iter().all(|part| part.collect_phrases(phrases)),
            Self::All(_) | Self::Unless(_) => false,
        }
    }
}
