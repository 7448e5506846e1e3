//! Writes the cross-tag table in place: first each partition's seeds, then its cells over them.

use std::sync::Mutex;

use bytemuck::{cast_slice, pod_read_unaligned};
use rayon::prelude::*;
use sealdex_segment::format::cross_tags::{CELL_BYTES, encode_cell};
use sealdex_segment::format::modular::{CELL_PRIME, reduce_value};

use super::fuse::FuseSolver;
use super::inverted_index::InvertedIndex;
use super::partition::{count_tasks, divide_range};
use crate::segment::ciphers::{SegmentCiphers, visit_encrypted};
use crate::segment::cross_tags::{TableShape, convert_to_summand};
use crate::segment::random::{Domain, get_stream_input};

/// A task appends this many seeds to a partition under one lock.
const BUFFERED_SEEDS: usize = 256;
/// Each solver takes about 35 bytes for each pair of a partition.
const MAX_SOLVERS: usize = 8;

/// Fills `table` with the pairs that are not resident, and returns the salt of each partition.
pub(super) fn write_cross_tags(
    ciphers: &SegmentCiphers,
    index: InvertedIndex,
    shape: TableShape,
    table: &mut [u8],
) -> Vec<u16> {
    let partition_bytes = shape.partition_cells as usize * CELL_BYTES;
    let seed_lengths = scatter_seeds(ciphers, &index, shape, table);
    drop(index);
    let task_partitions = seed_lengths.len().div_ceil(MAX_SOLVERS);
    let tasks = table.par_chunks_mut(task_partitions * partition_bytes).enumerate();
    let salts = tasks.flat_map_iter(|(task, partitions)| {
        let (mut solver, seed_lengths) = (FuseSolver::new(shape), &seed_lengths);
        let partitions = (task * task_partitions..).zip(partitions.chunks_mut(partition_bytes));
        partitions.map(move |(index, partition)| {
            write_partition(ciphers, &mut solver, index, seed_lengths[index], partition)
        })
    });
    salts.collect()
}

/// Writes each pair's seed to the start of its partition of `table`. Returns the size of the seeds
/// of each partition.
fn scatter_seeds(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    shape: TableShape,
    table: &mut [u8],
) -> Vec<usize> {
    let partition_bytes = shape.partition_cells as usize * CELL_BYTES;
    let unused_parts = Vec::from_iter(table.chunks_mut(partition_bytes).map(Mutex::new));
    let flush_seeds = |partition: usize, seeds: &mut Vec<u128>| {
        let bytes: &[u8] = cast_slice(seeds);
        let output =
            unused_parts[partition].lock().expect("no task panics").split_off_mut(..bytes.len());
        output
            .expect("a partition has room for 50 standard deviations more seeds than the mean")
            .copy_from_slice(bytes);
        seeds.clear();
    };
    let InvertedIndex { keywords, postings, .. } = index;
    let stored_pairs = index.get_stored_pairs();
    let pair_count = stored_pairs.len();
    divide_range(pair_count, count_tasks(pair_count, 1)).into_par_iter().for_each(|pairs| {
        let pairs = stored_pairs.start + pairs.start..stored_pairs.start + pairs.end;
        let mut buffers = vec![Vec::new(); unused_parts.len()];
        let mut rank = postings.find_row(pairs.start);
        let get_input = |pair: usize| {
            rank += usize::from(pair == postings.offsets[rank + 1] as usize);
            keywords[rank].get_cross_tag_input(postings.values[pair])
        };
        visit_encrypted(&ciphers.cross_tag, pairs.map(get_input), |_, seed| {
            let partition = shape.select_partition(seed);
            buffers[partition].push(seed);
            if buffers[partition].len() == BUFFERED_SEEDS {
                flush_seeds(partition, &mut buffers[partition]);
            }
        });
        buffers.iter_mut().enumerate().for_each(|(partition, seeds)| flush_seeds(partition, seeds));
    });
    let unused_parts =
        unused_parts.into_iter().map(|part| part.into_inner().expect("no task panics"));
    unused_parts.map(|part| partition_bytes - part.len()).collect()
}

/// Replaces the `seed_bytes` of seeds in the `partition` at `index` by cells, and returns its salt.
fn write_partition(
    ciphers: &SegmentCiphers,
    solver: &mut FuseSolver,
    index: usize,
    seed_bytes: usize,
    partition: &mut [u8],
) -> u16 {
    let seeds = partition[..seed_bytes].chunks_exact(size_of::<u128>()).map(pod_read_unaligned);
    let salt =
        (0..=u16::MAX).find(|&salt| solver.order_equations(&ciphers.cell, seeds.clone(), salt));
    let salt = salt.expect("most salts have a solution");

    let cells = partition.as_chunks_mut::<CELL_BYTES>().0;
    let filler =
        (0..cells.len()).map(|cell| get_stream_input(Domain::CrossTagFiller, index, cell as u64));
    let values = &mut solver.values[..];
    visit_encrypted(&ciphers.randomness, filler, |cell, block| {
        values[cell] = reduce_value::<CELL_PRIME>(convert_to_summand(block));
    });
    solver.solve_equations();

    let (values, factor) = (&solver.values[..], u128::from(ciphers.mac_factor));
    let indexes = (index * cells.len()..(index + 1) * cells.len()).map(|cell| cell as u128);
    visit_encrypted(&ciphers.cell, indexes, |cell, mask| {
        let mac = factor * u128::from(values[cell]) + convert_to_summand(mask);
        cells[cell] = encode_cell(values[cell], reduce_value::<CELL_PRIME>(mac));
    });
    salt
}
