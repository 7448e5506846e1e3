//! The text of an HTML page, without markup, scripts and styles.

use std::borrow::Cow;
use std::sync::LazyLock;

use html5gum::{DefaultEmitter, StartTag, Token, Tokenizer, naive_next_state};
use mail_parser::decoders::base64::base64_decode;
use regex::bytes::Regex;

use super::appearance::{Appearance, hash_color};
use super::charset::{Charset, parse_charset};
use super::error::Result;
use super::output::Output;
use super::plain_text::{decode_alternative, decode_labeled, is_guessed};
use super::readings::{Readings, RunStyle, TextBuilder};

/// Elements that can begin or end inside a word. Every other tag separates words.
pub(super) const INLINE_ELEMENTS: [&str; 21] = [
    "a", "abbr", "b", "big", "cite", "code", "em", "font", "i", "mark", "nobr", "rb", "ruby",
    "small", "span", "strong", "time", "tspan", "tt", "u", "wbr",
];

/// The open elements among which an end tag is matched.
const MAX_UNCLOSED_ELEMENTS: usize = 32;

static CHARSET_DECLARATION: LazyLock<Regex> = LazyLock::new(|| {
    let pattern =
        r#"(?is-u)<!--.*?-->|<(?:meta\s[^>]*?charset|\?xml\s[^>]*?encoding)\s*=[\s"']*([\w-]+)"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// Decodes a page in the character set that it declares.
pub(super) fn decode_page(bytes: &[u8], output: &mut Output) -> Result<String> {
    output.decode_text(bytes, find_declared_charset(bytes))
}

fn find_declared_charset(bytes: &[u8]) -> Option<&str> {
    let label = CHARSET_DECLARATION.captures_iter(bytes).find_map(|captures| captures.get(1));
    let label = label.and_then(|label| str::from_utf8(label.as_bytes()).ok());
    // A declaration that is legible as ASCII is not in UTF-16, whatever it says.
    label.filter(|label| {
        let label = label.to_ascii_lowercase();
        !["utf-16", "unicode", "x-user-defined"].iter().any(|prefix| label.starts_with(prefix))
    })
}

/// Reads a page. `charset` overrides the one that it declares.
pub(super) fn extract_page(bytes: &[u8], charset: Option<&str>, output: &mut Output) -> Result {
    let page = match charset {
        Some(_) => {
            let is_declared = !is_guessed(bytes, find_declared_charset(bytes));
            let was_declared = std::mem::replace(&mut output.has_declared_charset, is_declared);
            let page = output.decode_text(bytes, charset);
            output.has_declared_charset = was_declared;
            page?
        }
        None => decode_page(bytes, output)?,
    };
    extract_text(&page, output);
    // Mail programs label a page as ASCII, UTF-8 or Latin-1 without reading it.
    if charset.is_some()
        && match parse_charset(charset) {
            Charset::Web(encoding) => encoding == encoding_rs::WINDOWS_1252,
            other => matches!(other, Charset::Detected),
        }
        && let Some(label) = find_declared_charset(bytes)
        && let declared = decode_labeled(bytes, Some(label))?
        && declared != page
    {
        let [known, alternative] = [&page, &declared].map(|html| render_page(html, false).readings);
        output.add_new_passages(&known.primary, &[&alternative.primary.replace('\n', " ")]);
    }
    if let Some(alternative) = decode_alternative(bytes, &page) {
        output.is_alternative = true;
        extract_text(&alternative, output);
    }
    Ok(())
}

pub(super) fn extract_text(html: &str, output: &mut Output) {
    let unwrapped = replace_cdata(html, escape_stray_brackets);
    let page = render_page(&unwrapped, false);
    output.add_readings(&page.readings);
    let mut add_rendering = |html: &str, resolves_changes| {
        let Readings { primary, alternative, .. } = render_page(html, resolves_changes).readings;
        let [primary, alternative] = [primary, alternative].map(|text| text.replace('\n', " "));
        output.add_new_passages(&page.readings.primary, &[&primary, &alternative]);
    };
    if page.has_changes {
        add_rendering(&unwrapped, true);
    }
    // XHTML and SVG display the markup in a CDATA section.
    if ["<?xml", "xmlns", "<svg"].iter().any(|marker| html.contains(marker)) {
        let escaped = replace_cdata(html, |text| text.replace('&', "&amp;").replace('<', "&lt;"));
        if escaped != unwrapped {
            add_rendering(&escaped, false);
        }
    }
    if page.is_end_hidden {
        output.add_syntax_warning(
            "a script or style element is not closed, and hides the rest of the page",
        );
    }
    page.embedding_tags.iter().for_each(|tag| extract_embedded_content(tag, output));
}

struct RenderedPage {
    readings: Readings,
    embedding_tags: Vec<StartTag<()>>,
    has_changes: bool,
    is_end_hidden: bool,
}

/// A browser displays `del` and `ins` side by side. With `resolves_changes`, the readings are the
/// versions after and before them instead.
fn render_page(html: &str, resolves_changes: bool) -> RenderedPage {
    let mut tokenizer = Tokenizer::new_with_emitter(html, DefaultEmitter::default());
    // A title that is not closed would turn the markup of the page into words.
    let count_titles = |opener: &str| {
        let names = html.split(opener).skip(1).filter_map(|rest| rest.get(.."title".len()));
        names.filter(|name| name.eq_ignore_ascii_case("title")).count()
    };
    let has_closed_titles = count_titles("<") == count_titles("</");
    let mut has_changes = false;
    let mut text = TextBuilder::default();
    let mut style = RunStyle::default();
    let mut embedding_tags = Vec::new();
    let mut is_hidden = false;
    // The numbers of open `del` and `ins` elements.
    let mut change_depths = [0_usize; 2];
    // The name of each open inline element, and the appearance outside it.
    let mut open_elements = Vec::new();
    while let Some(Ok(token)) = tokenizer.next() {
        let (name, is_open) = match token {
            Token::StartTag(tag) => {
                // In XHTML, `<script/>` has no content and no end tag.
                let has_raw_text =
                    matches!(&tag.name[..], b"script" | b"style" | b"textarea" | b"xmp")
                        || tag.name.as_slice() == b"title" && has_closed_titles;
                if let Some(state) =
                    naive_next_state(&tag.name).filter(|_| has_raw_text && !tag.self_closing)
                {
                    tokenizer.set_state(state);
                }
                if let Some(value) = get_visible_value(&tag) {
                    text.current.push_text(&format!(" {value}"));
                }
                let name = str::from_utf8(&tag.name).unwrap_or_default();
                if (INLINE_ELEMENTS.contains(&name) || matches!(name, "s" | "strike"))
                    && !tag.self_closing
                    && name != "wbr"
                {
                    open_elements.push((tag.name.clone(), style.appearance));
                    apply_appearance(&tag, &mut style.appearance);
                }
                let result = (tag.name.clone(), !tag.self_closing);
                if matches!(&tag.name[..], b"img" | b"image" | b"iframe") {
                    embedding_tags.push(tag);
                }
                result
            }
            Token::EndTag(tag) => {
                let mut nearest =
                    open_elements.iter().enumerate().rev().take(MAX_UNCLOSED_ELEMENTS);
                if let Some((index, &(_, outer))) = nearest.find(|(_, open)| open.0 == tag.name) {
                    open_elements.truncate(index);
                    style.appearance = outer;
                }
                (tag.name, false)
            }
            Token::String(content) if !is_hidden => {
                let content = String::from_utf8_lossy(&content).replace(['\r', '\n'], " ");
                text.push_run(&content, style);
                continue;
            }
            _ => continue,
        };
        is_hidden = is_open && matches!(name.as_slice(), b"script" | b"style");
        has_changes |= matches!(name.as_slice(), b"del" | b"ins" | b"s" | b"strike");
        match str::from_utf8(&name).unwrap_or_default() {
            "sup" | "sub" => style.is_script = is_open,
            "del" | "ins" if resolves_changes => {
                let depth = &mut change_depths[usize::from(name.as_slice() == b"ins")];
                *depth = depth.saturating_add_signed(if is_open { 1 } else { -1 });
                [style.is_deleted, style.is_inserted] = change_depths.map(|depth| depth > 0);
                text.current.push_choice("", " ");
            }
            "s" | "strike" if resolves_changes => text.current.push_choice("", " "),
            "rt" | "rp" | "ruby" if !is_open => text.end_aside(),
            "rt" | "rp" => {
                text.end_aside();
                text.begin_aside();
            }
            // Only CSS decides whether `<span>a</span><span>b</span>` is one word.
            name if INLINE_ELEMENTS.contains(&name) => text.current.push_choice("", " "),
            "ins" => text.current.push_choice("", " "),
            "td" | "th" | "del" | "s" | "strike" | "img" => text.current.push_text(" "),
            _ => text.current.push_text("\n"),
        }
    }
    RenderedPage {
        readings: text.into_readings(),
        embedding_tags,
        has_changes,
        is_end_hidden: is_hidden,
    }
}

/// Applies the name, the `color` attribute and the inline style of `tag`.
fn apply_appearance(tag: &StartTag<()>, appearance: &mut Appearance) {
    appearance.is_struck |= matches!(&tag.name[..], b"s" | b"strike");
    appearance.is_underlined |= tag.name.as_slice() == b"u";
    appearance.color = get_attribute(tag, "color").map_or(appearance.color, hash_color);
    let style = get_attribute(tag, "style").unwrap_or_default().to_ascii_lowercase();
    for (name, value) in style.split(';').filter_map(|declaration| declaration.split_once(':')) {
        match name.trim() {
            "color" => appearance.color = hash_color(value),
            "text-decoration" | "text-decoration-line" => {
                appearance.is_struck |= value.contains("line-through");
                appearance.is_underlined |= value.contains("underline");
            }
            _ => {}
        }
    }
}

/// Escapes each `<` that begins no tag.
fn escape_stray_brackets(text: &str) -> String {
    static BRACKET: LazyLock<regex::Regex> = LazyLock::new(|| {
        regex::Regex::new(r"<(/?[a-zA-Z][a-zA-Z0-9:]*(?:\s[^<>]*|/)?>)?")
            .expect("the pattern is valid")
    });
    let escape =
        |bracket: &regex::Captures| bracket.get(1).map_or("&lt;", |_| &bracket[0]).to_owned();
    BRACKET.replace_all(text, escape).into_owned()
}

/// Replaces each CDATA section, which the tokenizer would take for a comment, by its escaped content.
fn replace_cdata(html: &str, escape: fn(&str) -> String) -> Cow<'_, str> {
    static SECTION: LazyLock<regex::Regex> = LazyLock::new(|| {
        regex::Regex::new(r"(?s)<!\[CDATA\[(.*?)\]\]>").expect("the pattern is valid")
    });
    SECTION.replace_all(html, |section: &regex::Captures| {
        // In HTML, a section that a script or a comment leaves open ends with that.
        let content = section[1].to_ascii_lowercase();
        match ["</script", "</style", "-->"].iter().any(|end| content.contains(end)) {
            true => section[0].to_owned(),
            false => escape(&section[1]),
        }
    })
}

fn get_attribute<'a>(tag: &'a StartTag<()>, name: &str) -> Option<&'a str> {
    str::from_utf8(tag.attributes.get(name.as_bytes())?).ok()
}

/// Returns the text in a form control.
fn get_visible_value(tag: &StartTag<()>) -> Option<&str> {
    if matches!(&tag.name[..], b"option" | b"optgroup") {
        return get_attribute(tag, "label");
    }
    let value = get_attribute(tag, "value").filter(|_| tag.name.as_slice() == b"input")?;
    let kind = get_attribute(tag, "type").unwrap_or_default().to_ascii_lowercase();
    (!["hidden", "password", "checkbox", "radio"].contains(&kind.as_str())).then_some(value)
}

fn extract_embedded_content(tag: &StartTag<()>, output: &mut Output) {
    if let Some(page) = get_attribute(tag, "srcdoc") {
        output.read_nested("frame", |output| {
            extract_text(page, output);
            Ok(())
        });
    } else if let Some(url) =
        ["src", "href", "xlink:href"].iter().find_map(|name| get_attribute(tag, name))
        && url.starts_with("data:")
        && let Some((_, encoded)) = url.split_once(";base64,")
        && let Some(bytes) = base64_decode(encoded.as_bytes())
    {
        output.add_picture(&bytes);
    }
}
