//! Converts the UTF-16 input of an import to UTF-8. A replacement character could merge two IDs, so
//! an invalid sequence is an error.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read};

const MAX_PENDING_BYTES: usize = 8 << 10;

type UnitDecoder = fn([u8; 2]) -> u16;

/// Returns the decoder for the byte order mark `start`, if it is one of UTF-16.
pub(super) fn find_unit_decoder(start: &[u8]) -> Option<UnitDecoder> {
    match start {
        [0xFF, 0xFE] => Some(u16::from_le_bytes),
        [0xFE, 0xFF] => Some(u16::from_be_bytes),
        _ => None,
    }
}

pub(super) struct Utf16Reader<R> {
    input: R,
    decode_unit: UnitDecoder,
    line_number: u64,
    pending: VecDeque<u8>,
}

impl<R: BufRead> Utf16Reader<R> {
    pub fn new(input: R, decode_unit: UnitDecoder) -> Self {
        Self { input, decode_unit, line_number: 1, pending: VecDeque::new() }
    }

    fn read_unit(&mut self) -> io::Result<u16> {
        let mut bytes = [0; 2];
        match self.input.read_exact(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(self.build_error()),
            result => result.map(|()| (self.decode_unit)(bytes)),
        }
    }

    fn read_character(&mut self) -> io::Result<char> {
        let first = self.read_unit()?;
        if let Some(character) = char::from_u32(first.into()) {
            return Ok(character);
        }
        let pair = char::decode_utf16([first, self.read_unit()?]).next();
        pair.and_then(Result::ok).ok_or_else(|| self.build_error())
    }

    fn build_error(&self) -> io::Error {
        io::Error::other(format!("line {}: the text is not valid UTF-16", self.line_number))
    }
}

impl<R: BufRead> Read for Utf16Reader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.pending.back() != Some(&b'\n')
            && self.pending.len() < MAX_PENDING_BYTES
            && !self.input.fill_buf()?.is_empty()
        {
            let character = self.read_character()?;
            self.line_number += u64::from(character == '\n');
            self.pending.extend(character.encode_utf8(&mut [0; 4]).bytes());
        }
        self.pending.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_units(units: &[u16], suffix: &[u8]) -> Result<String, String> {
        let bytes = Vec::from_iter(units.iter().flat_map(|unit| unit.to_be_bytes()));
        let reader = Utf16Reader::new(bytes.chain(suffix), u16::from_be_bytes);
        io::read_to_string(reader).map_err(|error| error.to_string())
    }

    #[test]
    fn valid_text_is_unchanged_and_an_invalid_line_is_named() {
        let text = format!("a\u{fffd}\n{}\nend", "é😀".repeat(5000));
        assert_eq!(decode_units(&Vec::from_iter(text.encode_utf16()), &[]), Ok(text));
        let expected = Err("line 2: the text is not valid UTF-16".into());
        for units in [&[10, 0xDCFC, 97][..], &[10, 0xD83D, 97], &[10, 0xD83D]] {
            assert_eq!(decode_units(units, &[]), expected);
        }
        assert_eq!(decode_units(&[10, 97], &[0]), expected);
    }
}
