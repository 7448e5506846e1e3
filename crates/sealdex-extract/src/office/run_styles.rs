//! The appearance of a run of text in Office Open XML and OpenDocument.

use foldhash::HashMap;
use quick_xml::events::BytesStart;

use super::element::get_attribute;
use crate::appearance::{Appearance, hash_color, hash_property};

/// The named styles of a document.
#[derive(Default)]
pub(super) struct RunStyles {
    appearances: HashMap<String, Appearance>,
    /// The style that is being defined.
    current_name: Option<String>,
}

impl RunStyles {
    /// Reads an element of a style sheet, in which a style follows the one that it is based on.
    pub(super) fn read_definition(&mut self, element: &BytesStart) {
        let get_text = |name| get_attribute(element, name);
        let name = element.local_name().into_inner();
        if matches!(name, "style" | "default-style" | "list-style" | "abstractNum" | "body") {
            self.current_name =
                get_text("styleId").or_else(|| get_text("name")).filter(|_| name == "style");
        }
        let Some(style_name) = &self.current_name else { return };
        let mut appearance = self.get_appearance(style_name);
        match name {
            "style" => {
                appearance = self.get_appearance(&get_text("parent-style-name").unwrap_or_default())
            }
            "basedOn" => appearance = self.get_appearance(&get_text("val").unwrap_or_default()),
            _ => self.read_property(element, &mut appearance),
        }
        self.appearances.insert(style_name.clone(), appearance);
    }

    pub(super) fn get_appearance(&self, style_name: &str) -> Appearance {
        self.appearances.get(style_name).copied().unwrap_or_default()
    }

    /// Applies `element` to `appearance`, if it is a property of a run.
    pub(super) fn read_property(&self, element: &BytesStart, appearance: &mut Appearance) {
        let get_text = |name| get_attribute(element, name);
        let is_enabled =
            |value: String| !["0", "false", "off", "none", "noStrike"].contains(&value.as_str());
        let mut read_attributes = |strike_name, underline_name| {
            let Appearance { is_struck, is_underlined, .. } = appearance;
            *is_struck = get_text(strike_name).map_or(*is_struck, is_enabled);
            *is_underlined = get_text(underline_name).map_or(*is_underlined, is_enabled);
        };
        match element.local_name().into_inner() {
            "rPr" => read_attributes("strike", "u"),
            "text-properties" => {
                read_attributes("text-line-through-type", "text-underline-type");
                read_attributes("text-line-through-style", "text-underline-style");
                appearance.color =
                    get_text("color").map_or(appearance.color, |color| hash_color(&color));
            }
            "rStyle" => {
                let name = get_text("val").unwrap_or_default();
                *appearance =
                    Appearance { variant: hash_property(&name), ..self.get_appearance(&name) };
            }
            // Word writes both properties, of which one can be off.
            "dstrike" => appearance.is_struck |= get_text("val").is_none_or(is_enabled),
            "strike" => appearance.is_struck = get_text("val").is_none_or(is_enabled),
            "u" => appearance.is_underlined = get_text("val").is_none_or(is_enabled),
            "color" | "srgbClr" | "schemeClr" => {
                let color = ["val", "rgb", "theme", "indexed"].into_iter().find_map(get_text);
                appearance.color = hash_color(&color.unwrap_or_default());
            }
            "position" | "vertAlign" => {
                if let Some(value) =
                    get_text("val").filter(|text| text != "0" && text != "baseline")
                {
                    appearance.variant ^= hash_property(value);
                }
            }
            _ => {}
        }
    }
}
