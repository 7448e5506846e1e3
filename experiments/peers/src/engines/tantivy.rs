//! Tantivy: one segment in memory, with no positions, frequencies, norms, scores or collectors.
//!
//! External IDs are packed into three `u64` fast fields, which avoids the block decoding of the
//! document store and of a string fast field.

use anyhow::{Result, ensure};
use tantivy::columnar::Column;
use tantivy::query::{BooleanQuery, EnableScoring, Query, TermQuery};
use tantivy::schema::{FAST, Field, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::{DocSet, Index, Searcher, TERMINATED, TantivyDocument, Term};

use super::{Engine, Results};
use crate::dataset::{Dataset, ID_LENGTH, pad_bytes};

const ID_FIELD_NAMES: [&str; 3] = ["id_0", "id_1", "id_2"];
const WRITER_MEMORY_BYTES: usize = 3_000_000_000;

pub struct TantivyEngine<const RETURNS_IDS: bool> {
    searcher: Searcher,
    keyword_field: Field,
    id_columns: Vec<Column<u64>>,
}

impl<const RETURNS_IDS: bool> TantivyEngine<RETURNS_IDS> {
    pub fn build(dataset: &Dataset) -> Result<Self> {
        let indexing = TextFieldIndexing::default().set_tokenizer("raw").set_fieldnorms(false);
        let mut schema = Schema::builder();
        let keyword_field = schema
            .add_text_field("keywords", TextOptions::default().set_indexing_options(indexing));
        let id_names = if RETURNS_IDS { &ID_FIELD_NAMES[..] } else { &[] };
        let id_fields: Vec<_> =
            id_names.iter().map(|name| schema.add_u64_field(name, FAST)).collect();
        let index = Index::create_in_ram(schema.build());
        // One thread and one segment make Tantivy's document IDs equal the document numbers.
        let mut writer = index.writer_with_num_threads(1, WRITER_MEMORY_BYTES)?;
        for (id, keywords) in dataset.ids.iter().zip(&dataset.keywords) {
            let mut document = TantivyDocument::new();
            keywords.iter().for_each(|keyword| document.add_text(keyword_field, keyword));
            for (&field, bytes) in id_fields.iter().zip(id.chunks(8)) {
                document.add_u64(field, u64::from_le_bytes(pad_bytes(bytes)));
            }
            writer.add_document(document)?;
        }
        writer.commit()?;
        let searcher = index.reader()?.searcher();
        ensure!(searcher.segment_readers().len() == 1, "the corpus exceeds WRITER_MEMORY_BYTES");
        let fast_fields = searcher.segment_reader(0).fast_fields();
        let id_columns =
            id_names.iter().map(|name| fast_fields.u64(name)).collect::<Result<_, _>>()?;
        Ok(Self { searcher, keyword_field, id_columns })
    }

    fn append_result(&self, number: u32, results: &mut Results) {
        if !RETURNS_IDS {
            return results.numbers.push(number);
        }
        let words =
            [0, 1, 2].map(|index| self.id_columns[index].values.get_val(number).to_le_bytes());
        results.ids.push(pad_bytes(&words.as_flattened()[..ID_LENGTH]));
    }
}

impl<const RETURNS_IDS: bool> Engine for TantivyEngine<RETURNS_IDS> {
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize> {
        let clauses = keywords.iter().map(|keyword| -> Box<dyn Query> {
            Box::new(TermQuery::new(
                Term::from_field_text(self.keyword_field, keyword),
                IndexRecordOption::Basic,
            ))
        });
        let weight = BooleanQuery::intersection(clauses.collect())
            .weight(EnableScoring::disabled_from_searcher(&self.searcher))?;
        let mut scorer = weight.scorer(self.searcher.segment_reader(0), 1.0)?;
        for count in 0..limit {
            if scorer.doc() == TERMINATED {
                return Ok(count);
            }
            self.append_result(scorer.doc(), results);
            scorer.advance();
        }
        Ok(limit + scorer.count_including_deleted() as usize)
    }

    fn count_bytes(&self) -> usize {
        self.searcher.space_usage().expect("the index is in memory").total().get_bytes() as usize
    }
}
