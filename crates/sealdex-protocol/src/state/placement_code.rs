//! The compact form of an object's number of data fragments and its holders.
//!
//! ```text
//! code = data_fragments:varint run*
//! run  = token:varint [number:varint] [further_count:u8]
//! ```
//!
//! A run is a sequence of servers with consecutive numbers and one incarnation, or of missing
//! holders. A token has that incarnation plus one, or 0, above two flags for the optional fields.
//! Writers rotate the sorted servers, so 40 holders usually take 2 runs and 7 bytes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::catalog::ObjectLayout;
use crate::{ServerId, codec};

const HAS_NUMBER: u64 = 1;
const HAS_COUNT: u64 = 2;
const FLAG_BITS: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PlacementCode(Arc<[u8]>);

impl PlacementCode {
    pub fn encode(layout: &ObjectLayout) -> Self {
        let mut code = codec::encode(&layout.data_fragments);
        let is_successor = |left: &Option<ServerId>, right: &Option<ServerId>| {
            *right == left.map(|id| ServerId { number: id.number.wrapping_add(1), ..id })
        };
        let mut next_number = 0u16;
        for run in layout.holders.chunk_by(is_successor).flat_map(|run| run.chunks(1 << u8::BITS)) {
            let number = run[0].map(|id| id.number).filter(|&number| number != next_number);
            let token = run[0].map_or(0, |id| u64::from(id.incarnation) + 1) << FLAG_BITS
                | if number.is_some() { HAS_NUMBER } else { 0 }
                | if run.len() > 1 { HAS_COUNT } else { 0 };
            codec::encode_into(&token, &mut code);
            number.inspect(|number| codec::encode_into(number, &mut code));
            code.extend((run.len() > 1).then_some((run.len() - 1) as u8));
            next_number = number.unwrap_or(next_number).wrapping_add(run.len() as u16);
        }
        Self(code.into())
    }

    /// A malformed code, which only a state without a checkpoint can have, lacks some holders.
    pub fn decode(&self, length: u64, generation: u64) -> ObjectLayout {
        let code = &mut &self.0[..];
        let data_fragments = codec::decode_next(code).unwrap_or(0);
        let mut holders = Vec::new();
        let mut number = 0u16;
        let mut decode_run = || -> Option<()> {
            let token: u64 = codec::decode_next(code).ok()?;
            if token & HAS_NUMBER != 0 {
                number = codec::decode_next(code).ok()?;
            }
            let further_count = if token & HAS_COUNT != 0 { *code.split_off_first()? } else { 0 };
            let incarnation = (token >> FLAG_BITS).checked_sub(1);
            holders.extend((0..u16::from(further_count) + 1).map(|offset| {
                let number = number.wrapping_add(offset);
                incarnation.map(|incarnation| ServerId { number, incarnation: incarnation as u32 })
            }));
            number = number.wrapping_add(u16::from(further_count) + 1);
            Some(())
        };
        while decode_run().is_some() {}
        ObjectLayout { length, generation, data_fragments, holders }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_layout(holders: Vec<Option<ServerId>>) -> ObjectLayout {
        ObjectLayout { length: 1, generation: 2, data_fragments: 14, holders }
    }

    #[test]
    fn every_layout_is_decoded_unchanged() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let first: u16 = [0, 1, u16::MAX - 20][rng.random_range(0..3)];
            let change_probability = [0.0, 0.1, 0.9][rng.random_range(0..3)];
            let mut holders = Vec::from_iter((0..rng.random_range(0..600)).map(|offset| {
                let id = ServerId { number: first.wrapping_add(offset), incarnation: 0 };
                match rng.random_bool(change_probability).then(|| rng.random_range(0..3)) {
                    None => Some(id),
                    Some(0) => None,
                    Some(1) => Some(ServerId { incarnation: 1, ..id }),
                    Some(_) => Some(ServerId { incarnation: u32::MAX, ..id }),
                }
            }));
            if rng.random_bool(0.3) {
                holders.shuffle(rng);
            }
            let layout = create_layout(holders);
            assert_eq!(PlacementCode::encode(&layout).decode(1, 2), layout);
        }
    }

    #[test]
    fn rotation_of_40_servers_takes_7_bytes() {
        let numbers = (17..=40).chain(1..17);
        let holders = numbers.map(|number| Some(ServerId { number, incarnation: 1 })).collect();
        assert_eq!(PlacementCode::encode(&create_layout(holders)).0.len(), 7);
    }
}
