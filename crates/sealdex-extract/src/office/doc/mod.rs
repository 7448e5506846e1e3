//! A reading of a DOC with what `office_oxide` omits: list numbers, the captions of button fields,
//! words that begin with a drop cap, the tracked changes of Word 95, and the readings of formatted runs.

mod characters;
mod file;
mod lists;

use self::characters::CharacterStyles;
use self::file::{DELETION, DROP_CAP, INSERTION, Piece, PropertyRuns, WordFile};
use super::code_page::decode_code_page;
use super::fields::get_displayed_text;
use super::numbering::Numbering;
use super::paragraphs::{APPROXIMATE_NUMBERS_WARNING, Paragraph};
use crate::binary::{read_u16, read_u32};
use crate::output::Output;
use crate::plain_text::decode_utf16;
use crate::readings::{RunStyle, TextBuilder};
use sealdex_text::PART_SEPARATOR;

const FIELD_START: char = '\x13';
const FIELD_SEPARATOR: char = '\x14';
const FIELD_END: char = '\x15';
/// The main text, footnotes, headers, macros, comments, endnotes and two kinds of text boxes.
const STORY_COUNT: usize = 8;

struct Renderer<'a> {
    file: &'a WordFile<'a>,
    paragraph_runs: PropertyRuns<'a>,
    character_styles: CharacterStyles,
    numbering: Numbering,
    text: TextBuilder,
    paragraph: Paragraph,
    /// The text of the current paragraph, whose properties are those of its last character.
    runs: Vec<(String, RunStyle)>,
    /// The instruction of each open field, or `None` once its result has begun.
    fields: Vec<Option<String>>,
    open_instruction_count: usize,
    /// What the current field displays, unless a stored result follows.
    field_text: Option<String>,
    /// Whether the text has anything that the library omits.
    has_additions: bool,
    has_approximate_numbers: bool,
}

/// Returns the current and the earlier versions of the text, if they add to that of the library.
pub(crate) fn render_text(stream: &[u8], tables: [&[u8]; 2], output: &mut Output) -> Vec<String> {
    let Some(file) = WordFile::open(stream, tables) else { return Vec::new() };
    let language = read_u16(stream, 6)
        .and_then(|identifier| <&lcid::LanguageId>::try_from(identifier as u32).ok());
    let code_page = language.filter(|_| file.is_old).and_then(|language| language.ansi_code_page);
    let mut renderer = Renderer {
        file: &file,
        paragraph_runs: file.read_paragraph_runs(),
        character_styles: CharacterStyles::read_styles(&file),
        numbering: Numbering::default(),
        text: TextBuilder::default(),
        paragraph: Paragraph::default(),
        runs: Vec::new(),
        fields: Vec::new(),
        open_instruction_count: 0,
        field_text: None,
        has_additions: false,
        has_approximate_numbers: false,
    };
    renderer.numbering.language = language.map(|language| language.name.to_owned());
    // A paragraph of a list that is lost to damage causes a warning. The library reports other damage.
    lists::read_styles(&file, &mut renderer.numbering);
    lists::read_lists(&file, &mut renderer.numbering);
    renderer.read_stories(code_page.map_or(1252, |code_page| u32::from(code_page) as u16));
    if renderer.has_approximate_numbers {
        output.add_warning(APPROXIMATE_NUMBERS_WARNING);
    }
    renderer.has_additions |= renderer.text.has_format_readings();
    let readings = renderer.text.into_readings();
    let versions = [readings.primary, readings.alternative];
    // A difference can span a paragraph end.
    Vec::from_iter(
        versions.iter().filter(|_| renderer.has_additions).map(|text| text.replace('\n', " ")),
    )
}

impl Renderer<'_> {
    fn read_stories(&mut self, code_page: u16) -> Option<()> {
        let file = self.file;
        let character_runs = file.read_character_runs();
        let first_length_field = file.select_offset(0x4c, 0x34);
        let mut story_lengths = (0..STORY_COUNT)
            .filter_map(|index| read_u32(file.stream, first_length_field + 4 * index));
        let mut remaining_length = story_lengths.next()?;
        let mut is_main_story = true;
        // Pieces that overlap could multiply the text.
        let mut remaining_bytes = file.stream.len();
        for piece in file.read_pieces()? {
            remaining_bytes = remaining_bytes.checked_sub(piece.range.len())?;
            let unit_bytes = 1 + usize::from(piece.is_wide);
            let mut offset = piece.range.start;
            while offset < piece.range.end {
                while remaining_length == 0 {
                    (remaining_length, is_main_story) = (story_lengths.next()?, false);
                    self.text.current.push_text(&PART_SEPARATOR.to_string());
                }
                let (properties, run_end) = character_runs.find_run(offset);
                let paragraph_end = self.paragraph_runs.find_run(offset).1;
                let end = run_end.min(paragraph_end).min(piece.range.end);
                let length = (end - offset).div_ceil(unit_bytes).min(remaining_length);
                let bytes = file.stream.get(offset..offset + length * unit_bytes)?;
                let text = match piece.is_wide {
                    true => decode_utf16(bytes),
                    false => decode_code_page(bytes, code_page)?,
                };
                let style = self.read_style([properties, &piece.properties]);
                for character in text.chars() {
                    self.push_character(character, style);
                    if matches!(character, '\r' | '\x07')
                        || character == '\x0c' && text.len() == 1 && end == paragraph_end
                    {
                        self.end_paragraph(offset, &piece, style, is_main_story);
                    }
                }
                offset += bytes.len();
                remaining_length -= length;
            }
        }
        Some(())
    }

    fn read_style(&mut self, property_lists: [&[u8]; 2]) -> RunStyle {
        let mut style = RunStyle::default();
        for property in property_lists.into_iter().flat_map(|list| self.file.read_properties(list))
        {
            match property {
                (DELETION, [operand]) => style.is_deleted = operand & 1 == 1,
                (INSERTION, [operand]) => style.is_inserted = operand & 1 == 1,
                _ => self.character_styles.apply_property(property, &mut style.appearance),
            }
        }
        let is_changed = style.is_deleted || style.is_inserted;
        self.has_additions |= is_changed && (self.file.is_old || !property_lists[1].is_empty());
        style
    }

    fn push_character(&mut self, character: char, style: RunStyle) {
        let instruction = match character {
            FIELD_START => {
                self.open_instruction_count += 1;
                return self.fields.push(Some(String::new()));
            }
            FIELD_SEPARATOR => self.fields.last_mut().and_then(Option::take),
            FIELD_END => self.fields.pop().flatten(),
            _ if self.open_instruction_count > 0 => {
                return self
                    .fields
                    .last_mut()
                    .into_iter()
                    .flatten()
                    .for_each(|text| text.push(character));
            }
            '\x1e' => return self.push_text("-", style),
            '\x1f' | '\r' => return,
            _ if character.is_control() => return self.push_text(" ", style),
            _ => return self.push_text(character.encode_utf8(&mut [0; 4]), style),
        };
        self.open_instruction_count -= usize::from(instruction.is_some());
        if let Some(text) = instruction.as_deref().and_then(get_displayed_text) {
            self.field_text = Some(text);
        }
        if let Some(text) = self.field_text.take_if(|_| character == FIELD_END) {
            self.has_additions = true;
            self.push_text(&text, style);
        }
    }

    fn push_text(&mut self, text: &str, style: RunStyle) {
        self.field_text.take_if(|_| !text.trim().is_empty());
        match self.runs.last_mut() {
            Some((run, last)) if *last == style => run.push_str(text),
            _ => self.runs.push((text.to_owned(), style)),
        }
    }

    /// Writes the paragraph whose mark has `mark_style`, and is in the run at `offset` of `piece`.
    fn end_paragraph(
        &mut self,
        offset: usize,
        piece: &Piece,
        mark_style: RunStyle,
        is_main_story: bool,
    ) {
        let properties = self.paragraph_runs.find_run(offset).0;
        let Self { paragraph, numbering, text, .. } = self;
        paragraph.mark_style = mark_style;
        paragraph.reference.style = Some(read_u16(properties, 0).unwrap_or(0).to_string());
        for properties in [properties.get(2..).unwrap_or_default(), &piece.properties] {
            lists::read_reference(self.file, properties, &mut paragraph.reference);
        }
        if let Some((list_id @ 1.., _)) = numbering.resolve_reference(&paragraph.reference) {
            self.has_additions |= numbering.has_list(list_id);
            self.has_approximate_numbers |= !numbering.has_list(list_id);
        }
        // A drop cap is a paragraph of its own. In Word 95, any single capital is taken for one.
        let is_drop_cap = match &self.runs[..] {
            [(run, _)] if self.file.is_old => run.parse().is_ok_and(char::is_uppercase),
            _ => (self.file.read_properties(properties.get(2..).unwrap_or_default()))
                .any(|(code, operand)| code == DROP_CAP && operand[0] & 7 != 0),
        };
        self.has_additions |= is_drop_cap;
        for (run, style) in self.runs.drain(..) {
            self.has_approximate_numbers |= paragraph.push_label(style, numbering, text);
            text.push_run(&run, style);
        }
        self.has_approximate_numbers |= paragraph.end_paragraph(numbering, text);
        if is_drop_cap {
            return;
        }
        // Outside the main text, the next paragraph can belong to another note.
        text.current.push_text(&if is_main_story { '\n' } else { PART_SEPARATOR }.to_string());
    }
}
