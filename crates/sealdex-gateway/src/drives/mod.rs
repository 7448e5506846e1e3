//! The labels that a file gets from, and needs in, the directory that it comes from.

mod fingerprints;
mod protection;
mod rules;

pub(crate) use fingerprints::restrict_fingerprints;
pub(crate) use protection::{LabelFinder, ProtectedLabels};
pub(crate) use rules::{RuleSet, normalize_directory, normalize_rule};
