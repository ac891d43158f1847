//! Finds the table in a CSV file as a spreadsheet saves it.
//!
//! The column names are known, so the header identifies itself and its delimiter. Nothing is
//! inferred from the data rows, and no cell with content is dropped unless the user names its
//! column.

use std::{borrow::Cow, fs::File, io::Read, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs::Encoding;

const MAX_FILE_BYTES: u64 = 512 << 20;
/// The header is searched for among this many rows.
const MAX_LEADING_ROW_COUNT: usize = 30;
const MAX_REPORTED_ERROR_COUNT: usize = 20;
const DELIMITERS: [u8; 4] = *b",;\t|";

/// A column that an import understands.
pub struct Column {
    /// Its name, then any alternatives.
    pub names: &'static [&'static str],
    pub is_required: bool,
}

/// A file's data rows, with the cells of `N` known columns.
pub struct Table<'a, const N: usize> {
    text: &'a str,
    delimiter: u8,
    /// The number of records up to and including the header.
    leading_count: usize,
    header: StringRecord,
    indexes: [Option<usize>; N],
}

struct Row<'a> {
    line: u64,
    untrimmed: &'a StringRecord,
    trimmed: &'a StringRecord,
    /// The row as the file has it.
    text: &'a str,
}

/// Reads `path` as text in the encoding with the WHATWG label `label`.
pub fn read_text(path: &Path, label: &str) -> Result<String> {
    let encoding = Encoding::for_label(label.as_bytes())
        .with_context(|| format!("--encoding {label:?} is not an encoding's name"))?;
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes; split it");
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes);
    text.map(Into::into).with_context(|| {
        format!(
            "it is not {} text; save it as CSV UTF-8, or pass its --encoding, such as \
             windows-1252 or utf-16le",
            encoding.name()
        )
    })
}

impl<'a, const N: usize> Table<'a, N> {
    /// Finds the header that has every required one of `columns`.
    pub fn locate(text: &'a str, columns: &[Column; N], ignored_names: &[String]) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}');
        let declared = find_declared_delimiter(text);
        let delimiters = declared.as_ref().map_or(&DELIMITERS[..], std::slice::from_ref);
        let find_with = |&delimiter: &u8| Self::find_header(text, delimiter, columns);
        let table = delimiters.iter().find_map(find_with).with_context(|| {
            let required = columns.iter().filter(|column| column.is_required);
            let names: Vec<_> = required.map(|column| column.names[0]).collect();
            let names = names.join(", ");
            format!("none of the first {MAX_LEADING_ROW_COUNT} rows is a header with {names}")
        })?;
        table.check_header(columns, ignored_names)?;
        table.check_title_rows()?;
        Ok(table)
    }

    pub fn has_column(&self, column_index: usize) -> bool {
        self.indexes[column_index].is_some()
    }

    /// Returns the index of the known column in which the file ends, unless a line end or a
    /// quotation mark shows that its last cell is complete.
    pub fn find_unterminated_column(&self) -> Option<usize> {
        let (last_line, delimiter) =
            (self.text.rsplit(['\r', '\n']).next()?, char::from(self.delimiter));
        let last_line =
            last_line.trim_end_matches(|it: char| it.is_whitespace() && it != delimiter);
        if is_blank(&last_line.replace(delimiter, "")) || last_line.ends_with('"') {
            return None;
        }
        self.indexes.iter().position(|&index| index == Some(self.header.len() - 1))
    }

    /// Calls `visit` with the line number and trimmed cells of each row that is not empty. The cell
    /// of an absent column is empty. The error lists the first rows that failed.
    pub fn visit_rows(&self, mut visit: impl FnMut(u64, [&str; N]) -> Result<()>) -> Result<()> {
        self.visit_records(|row| visit(row.line, self.select_cells(row.trimmed)))
    }

    /// Like [`Self::visit_rows`], and also passes the cells before they were trimmed.
    pub fn visit_untrimmed_rows(
        &self,
        mut visit: impl FnMut(u64, [&str; N], [&str; N]) -> Result<()>,
    ) -> Result<()> {
        self.visit_records(|row| {
            visit(row.line, self.select_cells(row.trimmed), self.select_cells(row.untrimmed))
        })
    }

    /// Calls `visit` with a row's cells and with the text of its cell in `column_index` joined to
    /// either neighbor, if only a comma separates the two.
    pub fn visit_unquoted_pairs(
        &self,
        column_index: usize,
        mut visit: impl FnMut([&str; N], &str) -> Result<()>,
    ) -> Result<()> {
        let Some(index) = self.indexes[column_index].filter(|_| self.delimiter == b',') else {
            return Ok(());
        };
        let delimiter = char::from(self.delimiter);
        self.visit_records(|Row { untrimmed: record, trimmed, text, .. }| {
            for left_index in index.saturating_sub(1)..=index {
                let (left, Some(right)) = (&record[left_index], record.get(left_index + 1)) else {
                    continue;
                };
                let is_between_digits = left.trim_end().ends_with(|it: char| it.is_ascii_digit())
                    && right.trim_start().starts_with(|it: char| it.is_ascii_digit());
                if is_between_digits && text.contains(&format!("{left}{delimiter}{right}")) {
                    let pair = format!("{}{delimiter}{}", left.trim(), right.trim());
                    visit(self.select_cells(trimmed), &pair)?;
                }
            }
            Ok(())
        })
    }

    fn select_cells<'r>(&self, record: &'r StringRecord) -> [&'r str; N] {
        self.indexes.map(|index| index.and_then(|it| record.get(it)).unwrap_or(""))
    }

    /// Calls `visit` with each row that is not empty.
    fn visit_records(&self, mut visit: impl FnMut(Row) -> Result<()>) -> Result<()> {
        let mut trimmed = StringRecord::new();
        let (mut errors, mut error_count) = (String::new(), 0);
        let (mut reader, mut record) =
            (open_reader(self.text, self.delimiter), StringRecord::new());
        let mut lines = LineCounter { text: self.text.as_bytes(), offset: 0, line: 1 };
        for _ in 0..self.leading_count {
            reader.read_record(&mut record)?;
        }
        while reader.read_record(&mut record)? {
            let line = lines.find_line(&record);
            let start = record.position().expect("the record was read").byte() as usize;
            let text = &self.text[start..reader.position().byte() as usize];
            let trim_result = trim_cells(&record, text, &mut trimmed);
            let result = if record.iter().all(is_blank) {
                trim_result
            } else {
                let row = Row { line, untrimmed: &record, trimmed: &trimmed, text };
                self.check_shape(&record).and(trim_result).and_then(|()| visit(row))
            };
            if let Err(error) = result {
                error_count += 1;
                if error_count <= MAX_REPORTED_ERROR_COUNT {
                    errors += &format!("\n  line {line}: {error:#}");
                }
            }
        }
        ensure!(error_count == 0, "invalid rows: {error_count}{errors}");
        Ok(())
    }

    fn find_header(text: &'a str, delimiter: u8, columns: &[Column; N]) -> Option<Self> {
        let records = open_reader(text, delimiter).into_records().map_while(Result::ok);
        (1..=MAX_LEADING_ROW_COUNT).zip(records).find_map(|(leading_count, header)| {
            let indexes = columns.each_ref().map(|column| {
                header.iter().position(|name| column.names.contains(&&*normalize_name(name)))
            });
            let mut pairs = columns.iter().zip(indexes);
            let is_header = pairs.all(|(column, index)| index.is_some() || !column.is_required);
            is_header.then_some(Self { text, delimiter, leading_count, header, indexes })
        })
    }

    fn check_header(&self, columns: &[Column; N], ignored_names: &[String]) -> Result<()> {
        for (index, name) in self.header.iter().enumerate() {
            let normalized = normalize_name(name);
            let is_ignored = ignored_names.iter().any(|it| normalize_name(it) == normalized);
            match columns.iter().find(|column| column.names.contains(&&*normalized)) {
                Some(_) if is_ignored => bail!("the column {name:?} cannot be ignored; remove it"),
                Some(_) if self.indexes.contains(&Some(index)) => {}
                Some(column) => bail!("the header has two columns for {}", column.names[0]),
                None if is_ignored || is_blank(name) => {}
                None => {
                    let names: Vec<_> = columns.iter().map(|column| column.names[0]).collect();
                    bail!(
                        "the column {name:?} is not one of {}; rename it, or pass \
                         --ignore-column {name:?}",
                        names.join(", ")
                    )
                }
            }
        }
        Ok(())
    }

    /// Sorting a sheet together with its header moves data above the header.
    fn check_title_rows(&self) -> Result<()> {
        let is_account_id = |cell: &&str| {
            let parts: Vec<_> = cell.trim().split(':').collect();
            matches!(parts[..], [region, bank, number] if region.starts_with(char::is_alphabetic)
                && !region.contains(' ') && bank.parse::<u16>().is_ok()
                && number.parse::<u64>().is_ok())
        };
        let records = open_reader(self.text, self.delimiter).into_records();
        for record in records.take(self.leading_count - 1) {
            // The rows may be of another export, with another delimiter.
            let is_separator = |it: char| it == '"' || DELIMITERS.map(char::from).contains(&it);
            if let Some(cell) =
                record?.iter().flat_map(|it| it.split(is_separator)).find(is_account_id)
            {
                bail!("a row above the header has the account {cell:?}; is it a title or data?");
            }
        }
        Ok(())
    }

    /// An unquoted decimal comma adds a cell, and an unclosed quotation mark swallows later rows.
    fn check_shape(&self, record: &StringRecord) -> Result<()> {
        let (actual, expected, delimiter) =
            (record.len(), self.header.len(), char::from(self.delimiter));
        ensure!(
            actual == expected,
            "the row has {actual} cells and the header has {expected}; a cell that contains \
             {delimiter:?} needs quotation marks, with no space before them"
        );
        for (name, cell) in self.header.iter().zip(record) {
            if is_blank(name) && !is_blank(cell) {
                bail!("{} is in a column without a name", quote_cell(cell));
            }
            let later_lines = cell.split_once(['\n', '\r']).map(|(_, rest)| rest);
            ensure!(
                !later_lines.is_some_and(|text| text.contains(delimiter)),
                "the cell in {name:?} spans lines that can be rows; is a quotation mark unclosed?"
            );
        }
        Ok(())
    }
}

/// Sets `trimmed` to the cells of `record` without their surrounding white space.
///
/// Fails unless `text` is an encoding of `record`. The reader reports no malformed quoting: it ends
/// an open cell at the end of the file, and appends what follows a closing quotation mark.
fn trim_cells(record: &StringRecord, text: &str, trimmed: &mut StringRecord) -> Result<()> {
    trimmed.clear();
    let mut rest = text.trim_start_matches(['\r', '\n']);
    for cell in record {
        let mut length = cell.len();
        if rest.starts_with('"') {
            let quoted = format!("\"{}\"", cell.replace('"', "\"\""));
            if !rest.starts_with(&quoted) {
                let cause = match quoted.starts_with(rest) {
                    true => "a quotation mark is unclosed",
                    false => "text follows the closing quotation mark",
                };
                bail!("{cause} in the cell {}", quote_cell(cell));
            }
            length = quoted.len();
            trimmed.push_field(cell.trim());
        } else {
            let value = trim_unquoted_cell(cell);
            let cause = "a quotation mark is unclosed, or has a space before it,";
            trimmed.push_field(&value.with_context(|| format!("{cause} in {}", quote_cell(cell)))?);
        }
        rest = rest.get(length + 1..).unwrap_or("");
    }
    Ok(())
}

/// The reader takes a quotation mark behind white space as text, so this removes such quoting.
/// Returns `None` if the mark is unclosed.
pub fn trim_unquoted_cell(cell: &str) -> Option<Cow<'_, str>> {
    let cell = cell.trim();
    let Some(rest) = cell.strip_prefix('"') else { return Some(cell.into()) };
    match rest.strip_suffix('"').filter(|inner| !inner.replace("\"\"", "").contains('"')) {
        Some(inner) => Some(inner.trim().replace("\"\"", "\"").into()),
        None => (rest.matches('"').count() % 2 == 1).then_some(cell.into()),
    }
}

/// Parses `cell`. An error names `column` and the cell.
pub fn parse_cell<T, E: Into<anyhow::Error>>(
    column: &str,
    cell: &str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T> {
    parse(cell).map_err(|error| anyhow!("{column} = {}: {}", quote_cell(cell), error.into()))
}

pub fn is_blank(cell: &str) -> bool {
    cell.trim_start().is_empty()
}

/// Numbers lines as an editor does. The reader's own numbers omit the line ends that precede a
/// record, and lone carriage returns.
struct LineCounter<'a> {
    text: &'a [u8],
    offset: usize,
    line: u64,
}

impl LineCounter<'_> {
    /// Returns the first line of `record`, which follows the record of the previous call.
    fn find_line(&mut self, record: &StringRecord) -> u64 {
        let start = record.position().expect("the record was read").byte() as usize;
        while let Some(&byte) = self.text.get(self.offset)
            && (self.offset < start || matches!(byte, b'\r' | b'\n'))
        {
            self.offset += 1;
            let is_lone_return = byte == b'\r' && self.text.get(self.offset) != Some(&b'\n');
            self.line += u64::from(byte == b'\n' || is_lone_return);
        }
        self.line
    }
}

fn quote_cell(cell: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 60;
    match cell.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((offset, _)) => format!("{:?}...", &cell[..offset]),
        None => format!("{cell:?}"),
    }
}

/// Reads Excel's first line `sep=;`.
fn find_declared_delimiter(text: &str) -> Option<u8> {
    let (prefix, rest) = text.trim_start_matches('"').split_at_checked(4)?;
    rest.bytes().next().filter(|byte| prefix.eq_ignore_ascii_case("sep=") && byte.is_ascii())
}

fn normalize_name(name: &str) -> String {
    trim_unquoted_cell(name)
        .unwrap_or(name.into())
        .to_lowercase()
        .replace([' ', '\u{a0}', '-'], "_")
}

fn open_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLUMNS: [Column; 3] = [
        Column { names: &["debit_account"], is_required: true },
        Column { names: &["amount"], is_required: true },
        Column { names: &["reference"], is_required: false },
    ];

    fn read_rows(text: &str) -> Result<Vec<String>> {
        let mut rows = Vec::new();
        Table::locate(text, &COLUMNS, &["Note".to_owned()])?.visit_rows(|line, cells| {
            rows.push(format!("{line} {}", cells.join("/")));
            Ok(())
        })?;
        Ok(rows)
    }

    #[test]
    fn layouts_of_spreadsheets_give_the_same_cells_with_their_lines() {
        for (text, line) in [
            ("debit_account,amount\nsg:1:1,\"1,5\"", 2),
            ("\u{feff}Debit Account;AMOUNT\r\n\r\n;\r\nsg:1:1;1,5\r\n;\r\n", 4),
            ("sep=:\namount:debit-account\n1,5:\"sg:1:1\"\n", 3),
            ("Payments, March;;\n;;\n;amount ; debit_account\n;1,5;sg:1:1\n", 4),
            ("note\tdebit_account\tamount\r\r\"a\rb\"\tsg:1:1\t1,5\r", 3),
        ] {
            assert_eq!(read_rows(text).unwrap(), [format!("{line} sg:1:1/1,5/")], "{text:?}");
        }
    }

    #[test]
    fn every_cell_is_trimmed_and_unquoted_alike() {
        let read_reference = |cell| {
            read_rows(&format!("debit_account, \"amount\", reference\nsg:1:1 , \"5\",{cell}\n"))
        };
        for (cell, expected) in [
            (" Invoice 17\t", "Invoice 17"),
            ("\u{a0}a  b", "a  b"),
            (r#" "Rent" "#, "Rent"),
            (r#"" Rent ""#, "Rent"),
            (r#" "a ""b""""#, r#"a "b""#),
            (r#"" ""Rent""""#, r#""Rent""#),
            (r#" "a" and "b""#, r#""a" and "b""#),
            (r#" 5" nails"#, r#"5" nails"#),
            (r#" """#, ""),
        ] {
            assert_eq!(read_reference(cell).unwrap(), [format!("2 sg:1:1/5/{expected}")], "{cell}");
        }
        for (cell, expected) in [(r#" "Ren"#, "is unclosed"), (r#" "a, b""#, "no space before")] {
            let error = read_reference(cell).unwrap_err().to_string();
            assert!(error.contains(expected), "{cell}: {error}");
        }
    }

    #[test]
    fn file_that_ends_inside_a_quoted_cell_is_refused() {
        let header = "debit_account,reference,amount\r\n";
        let row = r#""sg:1:1","a ""b""","12,500.00""#;
        let expected = r#"2 sg:1:1/12,500.00/a "b""#;
        assert_eq!(read_rows(&format!("{header}{row}")).unwrap(), [expected]);
        for length in (1..row.len()).filter(|&length| !row[..length].ends_with("\",")) {
            assert!(read_rows(&format!("{header}{}", &row[..length])).is_err(), "{length}");
        }
    }

    #[test]
    fn each_ambiguous_layout_is_named() {
        for (text, expected) in [
            ("", "is a header with debit_account, amount"),
            ("debit_account,amount,Amount\n", "two columns for amount"),
            ("debit_account,amount,refrence\n", "--ignore-column \"refrence\""),
            ("sg:1:1,5\ndebit_account,amount\n", "above the header"),
            ("debit_account;amount\nsg:1:1;5\ndebit_account,amount\n", "above the header"),
            ("5\t\"sg:1:1\"\ndebit_account;amount\n", "above the header"),
            ("debit_account,amount,reference\nsg:1:1,1,50,\n", "line 2: the row has 4 cells"),
            ("debit_account,amount,\nsg:1:1,1,50\n", "\"50\" is in a column without a name"),
            ("debit_account,amount,note\nsg:1:1,1,\"a\nsg:1:1,2,b\n", "quotation mark unclosed"),
        ] {
            let error = read_rows(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text:?}: {error}");
        }
    }
}
