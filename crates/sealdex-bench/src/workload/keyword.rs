//! The vocabulary of the generated corpus.

use std::fmt;
use std::sync::LazyLock;

const FIRST_YEAR: u32 = 2001;

static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let terms = (0..Keyword::TERM_COUNT).map(|rank| format!("term{rank}"));
    let clients = (0..Keyword::CLIENT_COUNT).map(|rank| format!("client:{rank}"));
    let years = (0..Keyword::YEAR_COUNT).map(|index| format!("year:{}", FIRST_YEAR + index));
    terms.chain(clients).chain(years).collect()
});

/// A keyword, as a dense index below [`Keyword::COUNT`]: terms, then clients, then years.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Keyword(pub u32);

impl Keyword {
    /// Number of distinct terms.
    pub const TERM_COUNT: u32 = 500_000;
    /// Number of distinct clients.
    pub const CLIENT_COUNT: u32 = 20_000;
    /// Number of distinct years.
    pub const YEAR_COUNT: u32 = 25;
    /// Size of the whole vocabulary.
    pub const COUNT: u32 = Self::TERM_COUNT + Self::CLIENT_COUNT + Self::YEAR_COUNT;

    /// The term with frequency rank `rank`; rank 0 is the commonest keyword.
    pub const fn from_term(rank: u32) -> Self {
        Self(rank)
    }

    /// The client with frequency rank `rank`.
    pub const fn from_client(rank: u32) -> Self {
        Self(Self::TERM_COUNT + rank)
    }

    /// The `index`-th year.
    pub const fn from_year(index: u32) -> Self {
        Self(Self::TERM_COUNT + Self::CLIENT_COUNT + index)
    }

    /// The normalized text: `term17`, `client:3` or `year:2004`.
    pub fn as_str(self) -> &'static str {
        &NAMES[self.0 as usize]
    }
}

/// Returns the text of each of `keywords`.
pub fn get_keyword_names(keywords: &[Keyword]) -> Vec<&'static str> {
    keywords.iter().map(|keyword| keyword.as_str()).collect()
}

impl fmt::Debug for Keyword {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}
