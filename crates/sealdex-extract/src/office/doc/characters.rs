//! The appearance of the characters of a DOC, from their properties and their character style.

use foldhash::HashMap;

use super::file::{
    CHARACTER_STYLE, COLOR, COLOR_INDEX, DOUBLE_STRIKE, POSITION, SCRIPT, STRIKE, UNDERLINE,
    WordFile,
};
use crate::appearance::{Appearance, hash_property};
use crate::binary::read_u16;

const CHARACTER_STYLE_KIND: usize = 2;

#[derive(Default)]
pub(super) struct CharacterStyles(HashMap<usize, Appearance>);

impl CharacterStyles {
    pub(super) fn read_styles(file: &WordFile) -> Self {
        let mut styles = Self::default();
        let definitions = file.list_styles().unwrap_or_default();
        // A style can precede the one that it is based on.
        for style in [&definitions; 2].into_iter().flatten() {
            if style.kind == CHARACTER_STYLE_KIND {
                let mut appearance = styles.0.get(&style.parent_index).copied().unwrap_or_default();
                for property in file.read_properties(style.properties) {
                    if property.0 != CHARACTER_STYLE {
                        styles.apply_property(property, &mut appearance);
                    }
                }
                styles.0.insert(style.index, appearance);
            }
        }
        styles
    }

    pub(super) fn apply_property(&self, property: (usize, &[u8]), appearance: &mut Appearance) {
        match property {
            (CHARACTER_STYLE, operand) => {
                let style = read_u16(operand, 0).and_then(|index| self.0.get(&index));
                *appearance = style.copied().unwrap_or_default();
            }
            // 0x80 keeps the value of the style, and 0x81 inverts it.
            (STRIKE, [operand @ (0x80 | 0x81)]) => appearance.is_struck ^= operand & 1 == 1,
            (STRIKE, [operand]) => appearance.is_struck = *operand == 1,
            (DOUBLE_STRIKE, [operand]) => appearance.is_struck |= operand & 1 == 1,
            (UNDERLINE, [operand]) => appearance.is_underlined = *operand != 0,
            // Automatic or black.
            (COLOR_INDEX, [0 | 1]) | (COLOR, [0, 0, 0, _]) => appearance.color = 0,
            (COLOR_INDEX | COLOR, operand) => appearance.color = hash_property(operand),
            (POSITION | SCRIPT, operand) if operand.iter().any(|&byte| byte != 0) => {
                appearance.variant = hash_property(operand)
            }
            _ => {}
        }
    }
}
