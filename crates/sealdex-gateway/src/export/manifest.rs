//! The CSV file that describes an exported archive, and the paths in that archive.

use std::collections::{BTreeMap, HashMap};
use std::io;

use sealdex_api::{CUSTODIAN_FIELD, DuplicateGroup, escape_formulas};
use sealdex_client::{BodyKind, StoredDocument};

use super::load_file::list_field_values;
use super::row_spool::{RowSpool, SpooledRange};
use crate::request::UTF8_BOM;

const COLUMNS: [&str; 11] = [
    "id",
    "path",
    "file_name",
    "media_type",
    "bytes",
    "sha256",
    "date",
    "keywords",
    "warning",
    "family_id",
    "parent_id",
];
const DUPLICATE_COLUMNS: [&str; 2] = ["duplicate_ids", "custodians"];
const MAX_STEM_BYTES: usize = 120;
const MAX_EXTENSION_BYTES: usize = 16;
const IN_MEMORY: &str = "a Vec accepts every write";

pub(crate) struct Manifest {
    /// The encoded lines, by their index.
    rows: BTreeMap<usize, SpooledRange>,
    spool: RowSpool,
    /// By the ID of the exported copy. `None` unless the export is deduplicated.
    groups: Option<HashMap<String, DuplicateGroup>>,
}

impl Manifest {
    pub fn new(groups: Option<HashMap<String, DuplicateGroup>>, spool: RowSpool) -> Self {
        Self { rows: BTreeMap::new(), spool, groups }
    }

    /// Returns the path for the content, if there is one. `document` is `None` for a match that
    /// the caller may no longer read. Rows can be added in any order of `index`.
    pub fn add_row(
        &mut self,
        index: usize,
        id: &str,
        document: Option<&StoredDocument>,
    ) -> io::Result<Option<String>> {
        let Some(document) = document else {
            let warning = "not exported: it was hidden from the caller during the export";
            self.write_row(index, [id, "", "", "", "", "", "", "", warning, "", ""], None)?;
            return Ok(None);
        };
        let (name, media_type) = match &document.kind {
            BodyKind::Empty => ("", ""),
            BodyKind::Text => ("", "text/plain"),
            BodyKind::File { name, media_type } => (name.as_str(), media_type.as_str()),
        };
        let path = match document.kind {
            BodyKind::Empty => None,
            BodyKind::Text => Some(build_path(index + 1, &format!("{id}.txt"))),
            BodyKind::File { .. } => Some(build_path(index + 1, name)),
        };
        let family_role = document.get_family_role();
        self.write_row(
            index,
            [
                id,
                path.as_deref().unwrap_or_default(),
                name,
                media_type,
                &document.content_length.to_string(),
                &document.content_hash.map(hex::encode).unwrap_or_default(),
                &document.date.map(|date| date.to_string()).unwrap_or_default(),
                &document.keywords.join("\n"),
                document.warning.as_deref().unwrap_or_default(),
                family_role.map_or("", |role| role.get_family_id(id)),
                family_role.and_then(|role| role.get_parent_id(id)).unwrap_or_default(),
            ],
            Some(document),
        )?;
        Ok(path)
    }

    pub fn into_lines(self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let added_columns = self.groups.iter().flat_map(|_| DUPLICATE_COLUMNS);
        // Without a BOM, Excel assumes the system's legacy encoding.
        let header = [UTF8_BOM, &encode_row(COLUMNS.into_iter().chain(added_columns))].concat();
        let mut spool = self.spool;
        let rows = self.rows.into_values().map(move |range| {
            let mut line = Vec::new();
            spool.read_range(&range, &mut line).map(|()| line)
        });
        std::iter::once(Ok(header)).chain(rows)
    }

    fn write_row(
        &mut self,
        index: usize,
        cells: [&str; COLUMNS.len()],
        document: Option<&StoredDocument>,
    ) -> io::Result<()> {
        let added_cells = self.groups.as_ref().map(|groups| match groups.get(cells[0]) {
            Some(group) => [group.duplicate_ids.join("\n"), group.custodians.join("\n")],
            None => {
                let custodians =
                    document.map(|document| list_field_values(document, CUSTODIAN_FIELD));
                [String::new(), custodians.unwrap_or_default().join("\n")]
            }
        });
        let cells = cells.into_iter().chain(added_cells.iter().flatten().map(String::as_str));
        self.rows.insert(index, self.spool.append_bytes(&encode_row(cells.map(escape_formulas)))?);
        Ok(())
    }
}

fn encode_row(cells: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(cells).expect(IN_MEMORY);
    writer.into_inner().expect(IN_MEMORY)
}

/// Returns a path that is unique by `number`, and valid on Windows, macOS and Linux.
fn build_path(number: usize, name: &str) -> String {
    let name = name
        .replace(|character: char| !character.is_alphanumeric() && !"-. ".contains(character), "_");
    let name = name.trim_end_matches(['.', ' ']);
    let extension_start = name.rfind('.').filter(|start| name.len() - start <= MAX_EXTENSION_BYTES);
    let (stem, extension) = name.split_at(extension_start.unwrap_or(name.len()));
    let stem = &stem[..stem.floor_char_boundary(MAX_STEM_BYTES)];
    // The manifest must list the path unescaped.
    escape_formulas(&format!("files/{number:06}-{stem}{extension}")).replace('\'', "_")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_separator_exposes_a_formula() {
        for separator in [',', ';', '\t', '|', ' ', '\n', '\r'] {
            for formula in ["=1+1", "+1+1", "-1+1", "@SUM(1)", " =1+1", "\"=1+1", "- 1"] {
                let mut manifest = Manifest::new(None, RowSpool::new(&std::env::temp_dir()));
                manifest
                    .add_row(0, &format!("{formula}{separator}a{separator}{formula}"), None)
                    .unwrap();
                let bytes = manifest.into_lines().flat_map(Result::unwrap).collect();
                for cell in String::from_utf8(bytes).unwrap().split([separator, '\n']) {
                    let cell = cell.trim_start_matches([' ', '"']);
                    assert!(cell == "-" || !cell.starts_with(['=', '+', '-', '@']), "{cell:?}");
                }
            }
        }
    }

    #[test]
    fn ordinary_names_and_paths_are_not_escaped() {
        for cell in ["O'Hara, Inc. - 2024-01.pdf", "from:a+b@c\namt:-5", &build_path(1, "a -b")] {
            assert_eq!(escape_formulas(cell), cell);
        }
    }

    #[test]
    fn path_stays_in_the_archive_and_keeps_the_extension() {
        assert_eq!(build_path(1, "../..\\c:\nZoë.pdf. "), "files/000001-.._.._c__Zoë.pdf");
        assert_eq!(
            build_path(2, &("é".repeat(900) + ".docx")),
            format!("files/000002-{}.docx", "é".repeat(60))
        );
    }
}
