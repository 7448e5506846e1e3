//! The engines under comparison. Each runs its client and server parts in the calling thread.

mod cross_tag;
mod findex;
mod oxt;
mod sealdex;
mod symmetric;
mod tantivy;

use std::fmt;

use anyhow::Result;
use clap::ValueEnum;
use cross_tag::{CrossTagEngine, TagSource};
use findex::FindexEngine;

use self::tantivy::TantivyEngine;
use crate::dataset::{Dataset, ID_LENGTH, PaddedId};

pub trait Engine {
    /// Appends up to `limit` documents that have all `keywords` to `results`, and counts them all.
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize>;

    /// The size of the index of the whole corpus.
    fn count_bytes(&self) -> usize;

    /// How many queries of each mix the engine can answer.
    fn get_query_limit(&self) -> usize {
        usize::MAX
    }
}

/// An engine fills one of the two vectors.
#[derive(Default)]
pub struct Results {
    pub ids: Vec<PaddedId>,
    /// Internal document numbers, which spare the engine the lookup of external IDs.
    pub numbers: Vec<u32>,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum EngineKind {
    Sealdex,
    Tantivy,
    TantivyNumbers,
    Findex,
    FindexNumbers,
    Bxt,
    Bdxt,
    Oxt,
}

impl EngineKind {
    pub fn build_engine(self, dataset: &Dataset) -> Result<Box<dyn Engine>> {
        Ok(match self {
            Self::Sealdex => Box::new(sealdex::SealdexEngine::build(dataset)?),
            Self::Tantivy => Box::new(TantivyEngine::<true>::build(dataset)?),
            Self::TantivyNumbers => Box::new(TantivyEngine::<false>::build(dataset)?),
            Self::Findex => Box::new(FindexEngine::<ID_LENGTH>::build(dataset)?),
            Self::FindexNumbers => Box::new(FindexEngine::<4>::build(dataset)?),
            Self::Bxt => Box::new(CrossTagEngine::build(dataset, TagSource::Server)),
            Self::Bdxt => Box::new(CrossTagEngine::build(dataset, TagSource::Client)),
            Self::Oxt => Box::new(oxt::OxtEngine::build(dataset)),
        })
    }
}

impl fmt::Display for EngineKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Sealdex => "Sealdex",
            Self::Tantivy => "Tantivy (plaintext)",
            Self::TantivyNumbers => "Tantivy (plaintext), no IDs",
            Self::Findex => "Findex",
            Self::FindexNumbers => "Findex, no IDs",
            Self::Bxt => "BXT",
            Self::Bdxt => "BDXT without pair lists",
            Self::Oxt => "OXT",
        })
    }
}

impl Results {
    pub fn count_entries(&self) -> usize {
        self.ids.len() + self.numbers.len()
    }

    /// Empties the results and returns them as document numbers. An unknown ID is `u32::MAX`.
    pub fn take_numbers(&mut self, dataset: &Dataset) -> Vec<u32> {
        let find_number =
            |id| dataset.ids.binary_search(&id).map_or(u32::MAX, |index| index as u32);
        self.ids.drain(..).map(find_number).chain(self.numbers.drain(..)).collect()
    }
}
