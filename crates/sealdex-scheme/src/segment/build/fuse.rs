//! Solves one partition of the cross-tag table by peeling.
//!
//! Each pair is an equation: the values of three cells add up to a target. A cell that is in only
//! one equation can satisfy it whatever the other two hold, so that equation is removed, and is
//! solved after those that remain.

use sealdex_segment::format::blocks::prefetch_element;
use sealdex_segment::format::cipher::BlockCipher;
use sealdex_segment::format::cross_tags::locate_cells;
use sealdex_segment::format::modular::{CELL_PRIME, reduce_value};

use super::mapped_array::MappedArray;
use crate::segment::ciphers::visit_encrypted;
use crate::segment::cross_tags::{TableShape, convert_to_summand};

/// The width of the number of equations that a cell is in. The mean number is below 3.
const DEGREE_BITS: u32 = 8;
/// The number of removals between two of the dependent loads for one removal.
const PREFETCH_DISTANCE: usize = 16;

/// The buffers are reused between partitions, and each has an element for every cell.
pub(super) struct FuseSolver {
    shape: TableShape,
    equation_count: usize,
    /// The address and the target of each equation. They ascend by window, so that consecutive
    /// equations touch a part of `degrees` that fits the CPU cache.
    equations: MappedArray<[u64; 2]>,
    /// By cell: the wrapping sum of the indexes of its equations, above their number.
    degrees: MappedArray<u32>,
    /// The index of each removed equation, above the 2-bit index among its cells of the free one.
    removals: MappedArray<u32>,
    /// The value of each cell.
    pub values: MappedArray<u64>,
}

impl FuseSolver {
    pub fn new(shape: TableShape) -> Self {
        let cell_count = shape.partition_cells as usize;
        Self {
            shape,
            equation_count: 0,
            equations: MappedArray::zeroed(cell_count),
            degrees: MappedArray::zeroed(cell_count),
            removals: MappedArray::zeroed(cell_count + 1),
            values: MappedArray::zeroed(cell_count),
        }
    }

    /// Derives the equation of each of `seeds`, and returns whether peeling removes them all.
    pub fn order_equations(
        &mut self,
        target_cipher: &BlockCipher,
        seeds: impl ExactSizeIterator<Item = u128> + Clone,
        salt: u16,
    ) -> bool {
        let (shape, equations) = (self.shape, &mut self.equations[..]);
        let get_address = |seed| shape.select_address(seed, salt, 0);
        let get_window =
            |address| (locate_cells(address, shape.window_bits)[0] >> shape.window_bits) as usize;
        let mut cursors = vec![0; (shape.partition_cells >> shape.window_bits) as usize];
        let mut addresses = seeds.clone().map(get_address);
        addresses.clone().for_each(|address| cursors[get_window(address)] += 1);
        self.equation_count = 0;
        for cursor in &mut cursors {
            self.equation_count += std::mem::replace(cursor, self.equation_count);
        }
        visit_encrypted(target_cipher, seeds, |_, block| {
            let address = addresses.next().expect("each seed has an address");
            let cursor = &mut cursors[get_window(address)];
            equations[*cursor] = [address, reduce_value::<CELL_PRIME>(convert_to_summand(block))];
            *cursor += 1;
        });
        self.remove_equations() == self.equation_count
    }

    /// Changes one of `values` for each equation, so that all hold. `order_equations` must have
    /// returned true. If `values` and the targets were uniformly random, `values` still are.
    #[inline(never)]
    pub fn solve_equations(&mut self) {
        let (equations, values) = (&self.equations[..], &mut self.values[..]);
        let removals = &self.removals[..self.equation_count];
        for (index, &removal) in removals.iter().enumerate().rev() {
            let get_equation = |distance| removals[index.saturating_sub(distance)] as usize / 4;
            prefetch_element(equations, get_equation(2 * PREFETCH_DISTANCE));
            for cell in
                locate_cells(equations[get_equation(PREFETCH_DISTANCE)][0], self.shape.window_bits)
            {
                prefetch_element(values, cell as usize);
            }
            let [address, target] = equations[removal as usize / 4];
            let cells = locate_cells(address, self.shape.window_bits).map(|cell| cell as usize);
            let free_cell = cells[removal as usize % 4];
            let others = cells.iter().map(|&cell| values[cell]).sum::<u64>() - values[free_cell];
            values[free_cell] =
                reduce_value::<CELL_PRIME>((target + 2 * CELL_PRIME - others).into());
        }
    }

    /// Fills `removals`, and returns their number.
    #[inline(never)]
    fn remove_equations(&mut self) -> usize {
        let equations = &self.equations[..self.equation_count];
        let (degrees, removals) = (&mut self.degrees[..], &mut self.removals[..]);
        let window_bits = self.shape.window_bits;
        degrees.fill(0);
        for (index, &[address, _]) in (0_u32..).zip(equations) {
            for cell in locate_cells(address, window_bits) {
                let degree = &mut degrees[cell as usize];
                *degree = degree.wrapping_add(index << DEGREE_BITS | 1);
            }
        }
        let is_free = |degree: u32| degree % (1 << DEGREE_BITS) == 1;
        // The end of `removals` is a queue of free cells. No cell enters it twice, so it never
        // overflows. Whether a cell is free is unpredictable, so adding one does not branch.
        let (mut removed_count, mut queue_start, mut queue_end) = (0, 0, 0);
        for window_start in (0..degrees.len()).step_by(1 << window_bits) {
            let window_end = window_start + (1 << window_bits);
            for (cell, &degree) in (window_start as u32..).zip(&degrees[window_start..window_end]) {
                removals[queue_end] = cell;
                queue_end += usize::from(is_free(degree));
            }
            while queue_start < queue_end {
                let get_cell =
                    |distance| removals[(queue_end - 1).min(queue_start + distance)] as usize;
                prefetch_element(degrees, get_cell(2 * PREFETCH_DISTANCE));
                prefetch_element(
                    equations,
                    (degrees[get_cell(PREFETCH_DISTANCE)] >> DEGREE_BITS) as usize,
                );
                let free_cell = removals[queue_start];
                queue_start += 1;
                let entry = degrees[free_cell as usize];
                if !is_free(entry) {
                    continue;
                }
                let index = entry >> DEGREE_BITS;
                let cells = locate_cells(equations[index as usize][0], window_bits);
                removals[removed_count] =
                    4 * index + (free_cell >> window_bits) - (cells[0] >> window_bits);
                removed_count += 1;
                for cell in cells {
                    let degree = &mut degrees[cell as usize];
                    *degree = degree.wrapping_sub(entry);
                    removals[queue_end] = cell;
                    queue_end += usize::from(is_free(*degree) & ((cell as usize) < window_end));
                }
            }
        }
        removed_count
    }
}
