//! Escapes the characters with which another party's text could control or disguise our output.

use std::borrow::Cow;
use std::fmt::Write as _;
use std::io::{self, IsTerminal, Write};

use zledger_client::api::{format_unicode_escape, is_control};

/// How an escaped character is written.
#[derive(Clone, Copy)]
pub enum Notation {
    /// `\u202e`. In a JSON string, that is the same character.
    Backslash,
    /// `&#x202e;`, which is the same character in XML.
    Xml,
    /// Unchanged, for a format without escapes that a program reads.
    Verbatim,
}

impl Notation {
    /// CSV has no escapes, so only a terminal gets them.
    pub fn choose_for_csv_on_stdout() -> Self {
        if io::stdout().is_terminal() { Self::Backslash } else { Self::Verbatim }
    }
}

/// Escapes one value, which then stays on its line.
pub fn escape_value(text: &str) -> Cow<'_, str> {
    escape_matching(text, Notation::Backslash, is_control)
}

/// Escapes whole lines of output, and keeps their line ends.
pub fn escape_lines(text: &str, notation: Notation) -> Cow<'_, str> {
    match notation {
        Notation::Verbatim => text.into(),
        _ => escape_matching(text, notation, |character| {
            is_control(character) && !matches!(character, '\n' | '\r')
        }),
    }
}

fn escape_matching(
    text: &str,
    notation: Notation,
    must_escape: impl Fn(char) -> bool,
) -> Cow<'_, str> {
    if !text.contains(&must_escape) {
        return text.into();
    }
    let mut output = String::new();
    for character in text.chars() {
        let result = match notation {
            _ if !must_escape(character) => output.write_char(character),
            Notation::Xml => write!(output, "&#x{:x};", u32::from(character)),
            _ => output.write_str(&format_unicode_escape(character)),
        };
        result.expect("a string accepts every write");
    }
    output.into()
}

/// Applies [`escape_lines`] to the UTF-8 that is written to it.
pub struct EscapingWriter<W> {
    output: W,
    notation: Notation,
    /// The start of a character that the previous write cut.
    partial_character: Vec<u8>,
}

impl<W: Write> EscapingWriter<W> {
    pub fn new(output: W, notation: Notation) -> Self {
        Self { output, notation, partial_character: Vec::new() }
    }
}

impl<W: Write> Write for EscapingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut pending = std::mem::take(&mut self.partial_character);
        pending.extend_from_slice(bytes);
        let text = match str::from_utf8(&pending) {
            Ok(text) => text,
            Err(error) if error.error_len().is_none() => {
                self.partial_character = pending[error.valid_up_to()..].to_vec();
                str::from_utf8(&pending[..error.valid_up_to()]).expect("just validated")
            }
            Err(error) => return Err(io::Error::new(io::ErrorKind::InvalidData, error)),
        };
        self.output.write_all(escape_lines(text, self.notation).as_bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_json_has_the_same_value_however_its_bytes_are_split() {
        let value = "März \u{202e}\u{9b}\u{e0041}\u{200c}\\";
        let mut writer = EscapingWriter::new(Vec::new(), Notation::Backslash);
        for byte in serde_json::to_vec(value).unwrap() {
            writer.write_all(&[byte]).unwrap();
        }
        let text = String::from_utf8(writer.output).unwrap();
        assert_eq!(text, "\"März \\u202e\\u009b\\udb40\\udc41\u{200c}\\\\\"");
        assert_eq!(serde_json::from_str::<String>(&text).unwrap(), value);
        assert_eq!(escape_value("a\r\nb"), "a\\u000d\\u000ab");
    }
}
