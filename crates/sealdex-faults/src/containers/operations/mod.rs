//! The operations of the test. Each file has generators, which the tables here list.

mod arguments;
mod changes;
mod holds;
mod members;
mod reads;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub(super) use self::changes::{DeleteContainer, LabelContainer};
pub(super) use self::holds::ReleaseHold;
use super::model::Model;
use super::operation::Operation;

/// Returns `None` if the operation makes no sense in the model.
type Generator = fn(&Model, &mut SmallRng) -> Option<Box<dyn Operation>>;

/// The faulty gateway gets these, so each must be safe to retry with its idempotency key.
const FIRST_OPERATIONS: &[(u32, Generator)] = &[
    (6, changes::generate_upload),
    (5, changes::generate_label_change),
    (3, changes::generate_deletion),
    (2, changes::generate_move),
    (3, members::generate_deletion),
    (1, members::generate_label_change),
    (6, holds::generate_release),
    (1, reads::generate_export_by_query),
];

/// The healthy gateway gets these, while the first operation runs.
const SECOND_OPERATIONS: &[(u32, Generator)] = &[
    (1, changes::generate_upload),
    (1, changes::generate_label_change),
    (1, changes::generate_deletion),
    (4, members::generate_label_change),
    (2, members::generate_deletion),
    (2, members::generate_change_by_query),
    (5, holds::generate_hold),
    (2, reads::generate_export_by_query),
    (1, reads::generate_report),
    (2, reads::generate_full_export),
    (2, reads::generate_download),
];

/// Overlaps that need a rare state, so that a short run would miss them.
const DIRECTED_PAIRS: &[[Generator; 2]] = &[
    [changes::generate_move, holds::generate_hold],
    [changes::generate_upload_of_deleted_member, holds::generate_hold],
    [changes::generate_upload_of_deleted_member, reads::generate_download],
];

/// Returns the two operations of a step.
pub(super) fn choose_operations(
    model: &Model,
    generator: &mut SmallRng,
) -> [Box<dyn Operation>; 2] {
    let pair = DIRECTED_PAIRS.choose(generator).filter(|_| generator.random_bool(0.5));
    if let Some([Some(first), Some(second)]) =
        pair.map(|pair| pair.map(|generate| generate(model, generator)))
    {
        return [first, second];
    }
    let (first, mut expected) = (choose_first_operation(model, generator), model.clone());
    first.apply_to_model(&mut expected);
    [first, choose_second_operation(if generator.random() { model } else { &expected }, generator)]
}

pub(super) fn choose_first_operation(
    model: &Model,
    generator: &mut SmallRng,
) -> Box<dyn Operation> {
    choose_operation(FIRST_OPERATIONS, model, generator)
}

pub(super) fn choose_second_operation(
    model: &Model,
    generator: &mut SmallRng,
) -> Box<dyn Operation> {
    choose_operation(SECOND_OPERATIONS, model, generator)
}

fn choose_operation(
    table: &[(u32, Generator)],
    model: &Model,
    generator: &mut SmallRng,
) -> Box<dyn Operation> {
    loop {
        let (_, generate) =
            table.choose_weighted(generator, |&(weight, _)| weight).expect("weights are positive");
        if let Some(operation) = generate(model, generator) {
            return operation;
        }
    }
}
