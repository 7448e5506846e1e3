//! The memory that the build of a document takes for each of its distinct words.

use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::segment::{BuildOptions, SegmentSource, SourceText, build_segment};
use sealdex_text::Analyzer;
use sealdex_text::term::Field;

struct Document(Analyzer);

impl SegmentSource for Document {
    fn document_count(&self) -> u32 {
        1
    }

    fn get_keywords(&self, _ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.0.iter_words().map(str::as_bytes)
    }

    fn get_text(&self, _ordinal: u32) -> Option<SourceText<'_>> {
        let word_count = self.0.iter_words().len() as u32;
        Some(SourceText { word_count, stream: self.0.get_stream(), ..SourceText::default() })
    }
}

#[test]
fn build_takes_little_memory_beside_its_file_for_each_distinct_word() {
    const WORD_COUNT: u32 = 100_000;
    let words = (0..WORD_COUNT).map(|index| format!("x{:08x} ", index.wrapping_mul(0x9e37_79b1)));
    let mut analyzer = Analyzer::default();
    analyzer.add_text(Field::Text, &String::from_iter(words));
    let document = Document(analyzer);
    let keys = Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16]);
    // Only the allocations of this thread are counted.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let mut file_bytes = 0;
    let usage = pool.install(|| {
        allocation_counter::measure(|| {
            file_bytes = build_segment(&keys, [1; 16], &document, &BuildOptions::default()).len();
        })
    });
    let bytes_per_word = (usage.bytes_max - file_bytes as u64) / u64::from(WORD_COUNT);
    assert!(bytes_per_word < 300, "bytes_per_word = {bytes_per_word}, file_bytes = {file_bytes}");
}
