//! The text, pictures and embedded objects of an RTF document.

use std::collections::HashMap;
use std::mem;

use mail_parser::DateTime;

use super::code_page::{decode_code_page, get_font_code_page};
use super::fields::{decode_symbols, get_displayed_text, is_symbol_font};
use super::object::extract_serialized_object;
use super::records::resolve_selection;
use super::rtf_lexer::{Lexer, Token};
use crate::error::{ExtractError, Result};
use crate::event::StatedZone;
use crate::output::Output;
use crate::readings::{RunStyle, TextBuilder};
use crate::timestamp::WrittenDate;

/// Where the data of a group goes.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Destination {
    #[default]
    Text,
    FontTable,
    /// Ignored, though a nested group may hold text.
    Container,
    FieldInstruction,
    CreationTime,
    PropertyName,
    Picture,
    Object,
    /// Ignored, with all nested groups.
    Skipped,
}

#[derive(Default, Clone, Copy)]
struct RtfGroup {
    destination: Destination,
    style: RunStyle,
    font: Option<i32>,
    /// Number of characters after `\u` that repeat it for old readers.
    fallback_length: usize,
    is_aside: bool,
}

#[derive(Default)]
struct DropDown {
    selected_index: Option<usize>,
    default_index: usize,
    entry_count: usize,
}

#[derive(Default)]
struct Parser {
    group: RtfGroup,
    outer_groups: Vec<RtfGroup>,
    text: TextBuilder,
    /// Undecoded text. A character can span several tokens.
    pending_bytes: Vec<u8>,
    pending_utf16: Vec<u16>,
    remaining_fallback: usize,
    /// Whether the previous token was `\*`, which marks a group that a reader may skip.
    is_optional: bool,
    is_at_group_start: bool,
    default_code_page: Option<u16>,
    default_font: i32,
    font_code_pages: HashMap<i32, u16>,
    font_names: HashMap<i32, String>,
    field_instruction: String,
    /// What the current field displays unless a stored result follows, and the depth of its group.
    field_text: Option<(String, usize)>,
    unknown_code_page: Option<u16>,
    /// Programs disagree on whether `\fcharset0` is Windows-1252 or the document's code page.
    overrides_ansi_fonts: bool,
    has_ambiguous_text: bool,
    is_drop_cap: bool,
    drop_down: DropDown,
    property_name: Vec<u8>,
    creation_time: Option<DateTime>,
    files: Vec<(Destination, Vec<u8>)>,
    high_digit: Option<u8>,
}

pub(crate) fn extract_text(bytes: &[u8], output: &mut Output) -> Result {
    let parser = parse_document(bytes, false);
    output.add_date(
        parser.creation_time.map(|time| WrittenDate { time, zone: StatedZone::LocalTime }),
    );
    let readings = parser.text.into_readings();
    output.add_readings(&readings);
    if parser.has_ambiguous_text {
        let other = parse_document(bytes, true).text.into_readings();
        output.add_new_passages(&readings.primary, &[&other.primary, &other.alternative]);
    }
    for (destination, content) in parser.files {
        match destination {
            Destination::Picture => output.add_picture(&content),
            _ => extract_serialized_object(&content, output),
        }
    }
    if let Some(code_page) = parser.unknown_code_page {
        output.add_warning(format!("text in the unsupported code page {code_page} is misread"));
    }
    if !parser.outer_groups.is_empty() {
        return Err(ExtractError::damaged("RTF", "the file is truncated"));
    }
    Ok(())
}

fn parse_document(bytes: &[u8], overrides_ansi_fonts: bool) -> Parser {
    let mut parser = Parser { overrides_ansi_fonts, ..Parser::default() };
    parser.group.fallback_length = 1;
    let start = memchr::memchr(b'{', bytes).unwrap_or_default();
    Lexer(&bytes[start..]).for_each(|token| parser.read_token(token));
    parser.flush_text();
    parser
}

impl Parser {
    fn read_token(&mut self, token: Token) {
        if !matches!(token, Token::Byte(_) | Token::Control("u", _)) {
            self.flush_text();
            self.remaining_fallback = 0;
        }
        let is_first =
            mem::replace(&mut self.is_at_group_start, matches!(token, Token::GroupStart));
        match token {
            Token::GroupStart => {
                self.outer_groups.push(self.group);
                self.group.is_aside = false;
            }
            Token::GroupEnd => {
                if self.group.is_aside {
                    self.text.end_aside();
                }
                let inner =
                    mem::replace(&mut self.group, self.outer_groups.pop().unwrap_or_default());
                let depth = self.outer_groups.len();
                if inner.destination == Destination::FieldInstruction
                    && self.group.destination == Destination::Text
                {
                    let text = get_displayed_text(&mem::take(&mut self.field_instruction));
                    self.field_text = text.map(|text| (text, depth));
                } else if let Some((text, _)) = self.field_text.take_if(|field| depth < field.1) {
                    self.text.push_run(&text, inner.style);
                }
            }
            _ if self.group.destination == Destination::Skipped => {}
            Token::Control("*", _) => self.is_optional = is_first,
            Token::Control(name, parameter) => self.read_control(name, parameter),
            Token::Byte(_) if self.remaining_fallback > 0 => self.remaining_fallback -= 1,
            Token::Byte(byte) => self.read_byte(byte),
            Token::Binary(bytes) => self.push_file_bytes(bytes),
        }
    }

    fn read_byte(&mut self, byte: u8) {
        match self.group.destination {
            Destination::Text | Destination::FieldInstruction => self.pending_bytes.push(byte),
            Destination::FontTable if byte != b';' => {
                self.font_names.entry(self.group.font.unwrap_or(0)).or_default().push(byte.into())
            }
            Destination::PropertyName => self.property_name.push(byte),
            Destination::Picture | Destination::Object => {
                let Some(digit) = char::from(byte).to_digit(16) else { return };
                match self.high_digit.take() {
                    Some(high) => self.push_file_bytes(&[high << 4 | digit as u8]),
                    None => self.high_digit = Some(digit as u8),
                }
            }
            _ => {}
        }
    }

    fn push_file_bytes(&mut self, bytes: &[u8]) {
        if let Some((_, content)) = self.files.last_mut() {
            content.extend_from_slice(bytes);
        }
    }

    fn read_control(&mut self, name: &str, parameter: Option<i32>) {
        let is_optional = mem::take(&mut self.is_optional);
        let value = parameter.unwrap_or(1);
        if name == "par" && mem::take(&mut self.is_drop_cap) {
            return self.text.current.push_choice("", " ");
        }
        if let Some(text) = get_control_text(name) {
            return self.push_text(text);
        }
        match name {
            "u" => {
                if !self.pending_bytes.is_empty() {
                    self.flush_text();
                }
                self.pending_utf16.push(value as u16);
                self.remaining_fallback = self.group.fallback_length;
            }
            "uc" => self.group.fallback_length = value.max(0) as usize,
            "ansicpg" if value > 0 => self.default_code_page = Some(value as u16),
            "mac" => self.default_code_page = Some(10000),
            "pc" => self.default_code_page = Some(437),
            "pca" => self.default_code_page = Some(850),
            "dropcapt" => self.is_drop_cap = value != 0,
            "ffres" => self.drop_down.selected_index = Some(value as usize),
            "ffdefres" => self.drop_down.default_index = value as usize,
            "deff" => self.default_font = value,
            "f" => self.group.font = Some(value),
            "fcharset" => {
                self.font_code_pages.extend(self.group.font.zip(get_font_code_page(value)))
            }
            "cpg" => self.font_code_pages.extend(self.group.font.zip(Some(value as u16))),
            "plain" => (self.group.style, self.group.font) = (RunStyle::default(), None),
            "super" | "sub" | "up" | "dn" => self.group.style.is_script = value != 0,
            "nosupersub" => self.group.style.is_script = false,
            "strike" | "striked" => self.group.style.appearance.is_struck = value != 0,
            "cf" => self.group.style.appearance.color = value as u32,
            // Each kind of underline has a control word. `\ulc` is its color.
            _ if name.starts_with("ul") && name != "ulc" && !is_optional => {
                self.group.style.appearance.is_underlined = value != 0 && name != "ulnone"
            }
            "revised" => self.group.style.is_inserted = value != 0,
            "revauthdel" => self.group.style.deletion_group = value as u64,
            "deleted" => self.group.style.is_deleted = value != 0,
            _ if self.group.destination == Destination::CreationTime => {
                self.set_time_field(name, value)
            }
            _ => self.select_destination(name, is_optional),
        }
    }

    fn select_destination(&mut self, name: &str, is_optional: bool) {
        self.group.destination = match name {
            "fonttbl" => Destination::FontTable,
            "info" | "shpinst" | "do" | "upr" | "shppict" => Destination::Container,
            "fldinst" => Destination::FieldInstruction,
            "formfield" => {
                self.drop_down = DropDown::default();
                Destination::Container
            }
            "ffl" => {
                let DropDown { selected_index, default_index, entry_count } = self.drop_down;
                self.drop_down.entry_count += 1;
                let index =
                    resolve_selection(selected_index.unwrap_or(default_index), default_index);
                if index == entry_count { Destination::Text } else { Destination::Skipped }
            }
            "creatim" => Destination::CreationTime,
            "ud" if self
                .outer_groups
                .iter()
                .rev()
                .nth(1)
                .is_some_and(|outer| outer.destination == Destination::Text) =>
            {
                Destination::Text
            }
            "sn" => {
                self.property_name.clear();
                Destination::PropertyName
            }
            // The picture of a shape, or of its fill.
            "sv" if matches!(self.property_name.trim_ascii(), b"pib" | b"fillBlip") => {
                Destination::Container
            }
            // Of a shape's other properties, only the text of WordArt and watermarks is visible.
            "sv" if self.property_name != b"gtextUNICODE" => Destination::Skipped,
            "header" | "headerl" | "headerr" | "headerf" | "footer" | "footerl" | "footerr"
            | "footerf" | "footnote" | "annotation" | "shptxt" | "dptxbxtext" | "sv" => {
                if !mem::replace(&mut self.group.is_aside, true) {
                    self.text.begin_aside();
                }
                Destination::Text
            }
            "pict" | "objdata" => {
                let destination =
                    if name == "pict" { Destination::Picture } else { Destination::Object };
                self.files.push((destination, Vec::new()));
                self.high_digit = None;
                destination
            }
            "colortbl" | "stylesheet" | "listtable" | "listoverridetable" | "revtbl"
            | "nonshppict" | "shprslt" | "nonesttables" | "xe" | "tc" => Destination::Skipped,
            _ if is_optional => Destination::Skipped,
            _ => return,
        };
    }

    fn set_time_field(&mut self, name: &str, value: i32) {
        let time = self.creation_time.get_or_insert_with(|| DateTime::from_timestamp(0));
        match name {
            "yr" => time.year = value as u16,
            "mo" => time.month = value as u8,
            "dy" => time.day = value as u8,
            "hr" => time.hour = value as u8,
            "min" => time.minute = value as u8,
            _ => {}
        }
    }

    fn flush_text(&mut self) {
        if self.pending_utf16.is_empty() && self.pending_bytes.is_empty() {
            return;
        }
        let font_code_page =
            self.font_code_pages.get(&self.group.font.unwrap_or(self.default_font));
        let default_code_page = self.default_code_page.unwrap_or(1252);
        let mut code_page = font_code_page.copied().unwrap_or(default_code_page);
        if code_page == 1252 && code_page != default_code_page && !self.pending_bytes.is_ascii() {
            self.has_ambiguous_text = true;
            code_page = if self.overrides_ansi_fonts { default_code_page } else { code_page };
        }
        let decoded = decode_code_page(&self.pending_bytes, code_page).unwrap_or_else(|| {
            if !self.pending_bytes.is_ascii() {
                self.unknown_code_page = Some(code_page);
            }
            encoding_rs::mem::decode_latin1(&self.pending_bytes).into_owned()
        });
        let text = String::from_utf16_lossy(&self.pending_utf16) + decoded.as_str();
        self.pending_utf16.clear();
        self.pending_bytes.clear();
        self.push_text(&text);
    }

    fn push_text(&mut self, text: &str) {
        self.field_text
            .take_if(|_| self.group.destination == Destination::Text && !text.trim().is_empty());
        let font = self.group.font.and_then(|font| self.font_names.get(&font));
        match self.group.destination {
            Destination::Text if font.is_some_and(|name| is_symbol_font(name)) => {
                self.text.push_run(&decode_symbols(text), self.group.style)
            }
            Destination::Text => self.text.push_run(text, self.group.style),
            Destination::FieldInstruction => self.field_instruction.push_str(text),
            _ => {}
        }
    }
}

fn get_control_text(name: &str) -> Option<&'static str> {
    Some(match name {
        "par" | "line" | "row" | "nestrow" | "sect" | "page" | "column" | "\n" | "\r" => "\n",
        "tab" | "cell" | "nestcell" => "\t",
        "~" | "emspace" | "enspace" | "qmspace" | "chftn" | "chpgn" => " ",
        "_" => "-",
        "emdash" => "—",
        "endash" => "–",
        "bullet" => "•",
        "lquote" => "‘",
        "rquote" => "’",
        "ldblquote" => "“",
        "rdblquote" => "”",
        _ => return None,
    })
}
