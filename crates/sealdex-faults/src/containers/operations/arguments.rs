//! Chooses the arguments that several operations have.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::containers::model::{
    CONTAINER_COUNT, Caller, ContainerIndex, Label, MESSAGE_COUNT, Message, Model,
};

pub(super) fn choose_caller(generator: &mut SmallRng) -> Caller {
    if generator.random_bool(0.25) { Caller::User } else { Caller::Admin }
}

/// Only an admin changes the wall's label.
pub(super) fn choose_label(caller: Caller, generator: &mut SmallRng) -> Label {
    if caller == Caller::Admin && generator.random() { Label::Wall } else { Label::Tag }
}

pub(super) fn choose_stored_container(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<ContainerIndex> {
    model.containers.keys().copied().choose(generator)
}

/// Prefers a stored container, so that most matters have one and operations meet in it.
pub(super) fn choose_container(model: &Model, generator: &mut SmallRng) -> ContainerIndex {
    let stored = choose_stored_container(model, generator).filter(|_| generator.random_bool(0.9));
    stored.unwrap_or_else(|| generator.random_range(0..CONTAINER_COUNT))
}

pub(super) fn choose_message(generator: &mut SmallRng) -> Message {
    generator.random_range(0..MESSAGE_COUNT)
}

pub(super) fn get_label_field(is_added: bool) -> &'static str {
    if is_added { "add_keywords" } else { "remove_keywords" }
}
