//! Splits RTF into groups, control words and data.

pub(super) enum Token<'a> {
    GroupStart,
    GroupEnd,
    /// A control word or control symbol, and its parameter.
    Control(&'a str, Option<i32>),
    /// A byte of text in the current code page, or a hexadecimal digit of a picture or object.
    Byte(u8),
    /// The payload of `\bin`.
    Binary(&'a [u8]),
}

pub(super) struct Lexer<'a>(pub &'a [u8]);

impl<'a> Lexer<'a> {
    fn take_bytes(&mut self, count: usize) -> &'a [u8] {
        let (taken, remainder) = self.0.split_at(count.min(self.0.len()));
        self.0 = remainder;
        taken
    }

    fn take_text(&mut self, count: usize) -> &'a str {
        str::from_utf8(self.take_bytes(count)).unwrap_or_default()
    }

    fn read_control(&mut self) -> Token<'a> {
        let name_length = self.0.iter().take_while(|byte| byte.is_ascii_alphabetic()).count();
        if name_length == 0 {
            return match self.take_text(1) {
                "'" => Token::Byte(u8::from_str_radix(self.take_text(2), 16).unwrap_or(b' ')),
                symbol @ ("\\" | "{" | "}") => Token::Byte(symbol.as_bytes()[0]),
                symbol => Token::Control(symbol, None),
            };
        }
        let name = self.take_text(name_length);
        let sign_length = usize::from(matches!(self.0, [b'-', b'0'..=b'9', ..]));
        let digit_count =
            self.0[sign_length..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        let parameter = self.take_text(sign_length + digit_count).parse().ok();
        self.0 = self.0.strip_prefix(b" ").unwrap_or(self.0);
        match (name, parameter) {
            ("bin", Some(length @ 0..)) => Token::Binary(self.take_bytes(length as usize)),
            _ => Token::Control(name, parameter),
        }
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            return Some(match *self.0.split_off_first()? {
                b'\r' | b'\n' | 0 => continue,
                b'{' => Token::GroupStart,
                b'}' => Token::GroupEnd,
                b'\\' => self.read_control(),
                byte => Token::Byte(byte),
            });
        }
    }
}
