//! A prefix code for the gaps between the values of one list.
//!
//! A word recurs within a document, so its gaps are either far below their mean or above it. Rice
//! codes assume one geometric distribution. This code has a *symbol* for each bit length of a gap,
//! with a length that fits its frequency in the list, and the gap's other bits follow unchanged.

use fearless_simd::{Level, dispatch};
use sealdex_segment::format::bits::read_word;

/// Each smaller gap has a symbol of its own.
const MIN_GROUPED_GAP: u32 = 4;
pub const SYMBOL_COUNT: usize = 34;
const MAX_CODE_BITS: u32 = 8;
/// A code of `length` bits takes `TABLE_SIZE >> length` entries of a decoder's table.
const TABLE_SIZE: usize = 1 << MAX_CODE_BITS;

/// The number of gaps with each symbol.
pub type Histogram = [u32; SYMBOL_COUNT];

#[inline(always)]
pub fn get_symbol(gap: u32) -> usize {
    (gap | 1).ilog2() as usize + usize::from(gap > 0) + usize::from(gap >= MIN_GROUPED_GAP - 1)
}

/// Returns the least gap of `symbol`, and the number of bits that follow its code.
fn describe_symbol(symbol: usize) -> (u32, u32) {
    match symbol as u32 {
        gap @ ..MIN_GROUPED_GAP => (gap, 0),
        symbol => (1 << (symbol - 2), symbol - 2),
    }
}

/// Returns the histogram of the gaps of the ascending `values`, of which the first follows 0.
pub fn count_symbols(values: &[u32]) -> Histogram {
    // With one histogram, each count would wait for the previous one of the same symbol.
    let mut histograms = [[0; SYMBOL_COUNT]; 4];
    let mut previous = 0;
    dispatch!(Level::new(), _simd => for (index, &value) in values.iter().enumerate() {
        histograms[index % 4][get_symbol(value - std::mem::replace(&mut previous, value))] += 1;
    });
    std::array::from_fn(|symbol| histograms.iter().map(|histogram| histogram[symbol]).sum())
}

/// Returns about the size of the gaps of `histogram` with their code: their entropy, but at least a
/// bit for each symbol.
pub fn estimate_bits(histogram: &Histogram) -> u64 {
    let total_bits = (histogram.iter().sum::<u32>() as f32).log2();
    let symbols = histogram.iter().enumerate().filter(|&(_, &count)| count > 0);
    let sizes = symbols.map(|(symbol, &count)| {
        let code_bits = (total_bits - (count as f32).log2()).max(1.0);
        count as f32 * (code_bits + describe_symbol(symbol).1 as f32)
    });
    sizes.sum::<f32>() as u64
}

/// The length of each symbol's code, or 0 if it has none.
#[derive(Clone, Copy)]
pub struct GapCode([u8; SYMBOL_COUNT]);

impl GapCode {
    /// Returns a nearly optimal code for `histogram`, which is not empty.
    pub fn new(histogram: &Histogram) -> Self {
        let total: u64 = histogram.iter().map(|&count| u64::from(count)).sum();
        let symbol_count = histogram.iter().filter(|&&count| count > 0).count();
        // Each symbol first gets at most its share of the table, but at least one entry.
        let scale = ((TABLE_SIZE - symbol_count) << 32) as u64 / total;
        let mut sizes = histogram.map(|count| match count {
            0 => 0,
            _ => 1_u64 << ((u64::from(count) * scale) >> 32).max(1).ilog2(),
        });
        let mut free_size = TABLE_SIZE as u64 - sizes.iter().sum::<u64>();
        // Doubling a symbol's entries saves a bit for each of its gaps.
        while let Some(symbol) = (0..SYMBOL_COUNT)
            .filter(|&symbol| (1..=free_size.min(TABLE_SIZE as u64 / 4)).contains(&sizes[symbol]))
            .max_by_key(|&symbol| {
                u64::from(histogram[symbol]) << (MAX_CODE_BITS - sizes[symbol].ilog2())
            })
        {
            free_size -= sizes[symbol];
            sizes[symbol] *= 2;
        }
        Self(sizes.map(|size| size.checked_ilog2().map_or(0, |bits| (MAX_CODE_BITS - bits) as u8)))
    }

    /// Appends the first symbol with a code, and then 4 bits for each up to the last.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let first = self.0.iter().take_while(|&&length| length == 0).count();
        let end = SYMBOL_COUNT - self.0.iter().rev().take_while(|&&length| length == 0).count();
        output.push(first as u8);
        output.extend(
            self.0[first..end].chunks(2).map(|pair| pair[0] | pair.get(1).unwrap_or(&0) << 4),
        );
    }

    /// Reverses [`Self::encode`]. Returns `None` if `bytes` is empty.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&first, pairs) = bytes.split_first()?;
        let mut lengths = [0; SYMBOL_COUNT];
        let decoded = pairs.iter().flat_map(|pair| [pair & 0xf, pair >> 4]);
        lengths[first.into()..].iter_mut().zip(decoded).for_each(|(length, next)| *length = next);
        Some(Self(lengths))
    }

    /// Calls `visit` with each symbol, its canonical code with the first bit lowest, and its length.
    fn visit_codes(&self, mut visit: impl FnMut(usize, u8, u32)) {
        // The first entry of a table in the order of the codes that each length takes.
        let mut starts = [0; MAX_CODE_BITS as usize + 2];
        let lengths = self.0.iter().map(|&length| usize::from(length)).enumerate();
        let lengths = lengths.filter(|&(_, length)| length > 0);
        lengths.clone().for_each(|(_, length)| starts[length + 1] += TABLE_SIZE >> length);
        (1..starts.len()).for_each(|length| starts[length] += starts[length - 1]);
        for (symbol, length) in lengths {
            visit(symbol, (starts[length] as u8).reverse_bits(), length as u32);
            starts[length] += TABLE_SIZE >> length;
        }
    }
}

/// A symbol in a table.
#[derive(Clone, Copy, Default)]
struct Entry {
    min_gap: u32,
    code: u8,
    code_bits: u8,
    total_bits: u8,
}

impl Entry {
    fn new(symbol: usize, code: u8, code_bits: u32) -> Self {
        let (min_gap, extra_bits) = describe_symbol(symbol);
        Self {
            min_gap,
            code,
            code_bits: code_bits as u8,
            total_bits: (code_bits + extra_bits) as u8,
        }
    }
}

/// By symbol.
pub struct GapEncoder([Entry; SYMBOL_COUNT]);

impl GapEncoder {
    pub fn new(code: &GapCode) -> Self {
        let mut entries = [Entry::default(); SYMBOL_COUNT];
        code.visit_codes(|symbol, code, length| entries[symbol] = Entry::new(symbol, code, length));
        Self(entries)
    }

    #[inline(always)]
    pub fn write_gap(&self, gap: u32, writer: &mut BitWriter) {
        let entry = self.0[get_symbol(gap)];
        let bits = u64::from(gap - entry.min_gap) << entry.code_bits | u64::from(entry.code);
        writer.write_bits(bits, entry.total_bits.into());
    }

    /// Writes the gaps of the ascending `values`, of which the first follows `previous`.
    #[inline(always)]
    pub fn write_gaps(&self, mut previous: u32, values: &[u32], writer: &mut BitWriter) {
        for &value in values {
            self.write_gap(value - std::mem::replace(&mut previous, value), writer);
        }
    }
}

/// By the next [`MAX_CODE_BITS`] bits.
pub struct GapDecoder([Entry; TABLE_SIZE]);

impl GapDecoder {
    pub fn new(code: &GapCode) -> Self {
        let mut entries = [Entry::default(); TABLE_SIZE];
        code.visit_codes(|symbol, code, length| {
            let matching = entries[code.into()..].iter_mut().step_by(1 << length);
            matching.for_each(|entry| *entry = Entry::new(symbol, code, length));
        });
        Self(entries)
    }

    /// Returns the gap at the bit `offset` of `bytes`, and advances that.
    #[inline(always)]
    pub fn read_gap(&self, bytes: &[u8], offset: &mut usize) -> u32 {
        let word = read_word(bytes, *offset / 8) >> (*offset % 8);
        let entry = self.0[word as usize % TABLE_SIZE];
        *offset += usize::from(entry.total_bits);
        entry.min_gap + ((word & ((1 << entry.total_bits) - 1)) >> entry.code_bits) as u32
    }

    /// Appends the `count` values whose gaps start `bytes`, and returns the bits of those. The first
    /// gap follows `value`.
    pub fn decode_values(
        &self,
        bytes: &[u8],
        mut value: u32,
        count: usize,
        output: &mut Vec<u32>,
    ) -> usize {
        let (start, mut offset) = (output.len(), 0);
        output.resize(start + count, 0);
        for next in &mut output[start..] {
            value += self.read_gap(bytes, &mut offset);
            *next = value;
        }
        offset
    }
}

/// Appends bits to some bytes, the first bit lowest.
pub struct BitWriter<'a> {
    output: &'a mut [u8],
    /// The offset in `output` of `pending`.
    offset: usize,
    pending: u64,
    pending_bits: u32,
}

/// Appends to `output` what `write_codes` writes, which is at most `code_count` codes.
#[inline(always)]
pub fn append_codes(
    output: &mut Vec<u8>,
    code_count: usize,
    write_codes: impl FnOnce(&mut BitWriter),
) {
    /// No code is longer. Nor are Rice codes on average.
    const MAX_CODE_BYTES: usize = 5;
    let offset = output.len();
    output.resize(offset + code_count * MAX_CODE_BYTES + size_of::<u64>(), 0);
    // Newer processors count leading zeros and shift in one cycle.
    let length = dispatch!(Level::new(), _simd => {
        let mut writer = BitWriter { output, offset, pending: 0, pending_bits: 0 };
        write_codes(&mut writer);
        writer.offset + usize::from(writer.pending_bits > 0)
    });
    output.truncate(length);
}

impl BitWriter<'_> {
    /// Appends `bit_count` bits, at most 56. It has no branch that depends on them.
    #[inline(always)]
    pub fn write_bits(&mut self, bits: u64, bit_count: u32) {
        self.pending |= bits << self.pending_bits;
        self.pending_bits += bit_count;
        self.output[self.offset..][..8].copy_from_slice(&self.pending.to_le_bytes());
        self.offset += self.pending_bits as usize / 8;
        self.pending >>= self.pending_bits & !7;
        self.pending_bits %= 8;
    }

    /// Appends `zero_count` zeros and a one.
    #[inline(always)]
    pub fn write_unary(&mut self, zero_count: u32) {
        (0..zero_count / 32).for_each(|_| self.write_bits(0, 32));
        self.write_bits(1 << (zero_count % 32), zero_count % 32 + 1);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn gaps_of_any_distribution_decode_and_take_nearly_their_entropy() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let weights = [(); 32].map(|()| rng.random::<f64>().powi(rng.random_range(1..40)));
            let mut values = vec![rng.random_range(0..1 << 31) >> rng.random_range(0..32)];
            for _ in 0..rng.random_range(0..3000) {
                let bits = rng.random_range(0..32);
                let next = values[values.len() - 1] + (rng.random_range(0..1_u32 << 31) >> bits);
                values.extend((next < 1 << 31 && rng.random_bool(weights[bits])).then_some(next));
            }
            let histogram = count_symbols(&values);
            let code = GapCode::new(&histogram);
            let [mut table, mut bytes] = [Vec::new(), Vec::new()];
            code.encode(&mut table);
            let encoder = GapEncoder::new(&code);
            append_codes(&mut bytes, values.len(), |writer| encoder.write_gaps(0, &values, writer));
            let mut decoded = Vec::new();
            let decoder = GapDecoder::new(&GapCode::decode(&table).unwrap());
            let bit_count = decoder.decode_values(&bytes, 0, values.len(), &mut decoded);
            assert_eq!(decoded, values);
            assert_eq!(bytes.len(), bit_count.div_ceil(8));
            let excess =
                (bit_count as f64 - estimate_bits(&histogram) as f64 - 1.0) / values.len() as f64;
            assert!(excess < 0.25, "{histogram:?} takes {excess} more bits for each gap");
        }
    }
}
