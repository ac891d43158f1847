//! Edits of a valid encoding.

use arbitrary::Arbitrary;

/// At least one edit.
#[derive(Arbitrary, Debug)]
pub struct Edits(Edit, Vec<Edit>);

#[derive(Arbitrary, Debug)]
struct Edit {
    offset: u16,
    operation: Operation,
}

#[derive(Arbitrary, Debug)]
enum Operation {
    SetByte(u8),
    Increment,
    Decrement,
    /// Replaces a postcard integer, which keeps the following fields aligned.
    ReplaceVarint(Boundary),
    /// Replaces a decimal number.
    ReplaceDigits(Boundary),
    Insert(Vec<u8>),
    Remove {
        length: u8,
    },
    Repeat {
        length: u8,
    },
    Truncate,
}

/// A number within 2 of a power of two.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Boundary(u8);

impl Boundary {
    pub fn get_value(self) -> u64 {
        let exponent = [1, 2, 8, 16, 31, 32, 40, 59, 62, 63, 64][usize::from(self.0 / 4) % 11];
        ((1_u128 << exponent) - 2 + u128::from(self.0 % 4)) as u64
    }

    pub fn encode_varint(self) -> Vec<u8> {
        postcard::to_vec(&self.get_value()).expect("an integer always encodes")
    }
}

impl Edits {
    pub fn apply(&self, original: &[u8]) -> Vec<u8> {
        let mut bytes = original.to_vec();
        [&self.0].into_iter().chain(&self.1).for_each(|edit| edit.apply(&mut bytes));
        bytes
    }
}

impl Edit {
    fn apply(&self, bytes: &mut Vec<u8>) {
        let start = usize::from(self.offset) % bytes.len().max(1);
        let rest = &bytes[start..];
        let first = rest.first().copied().unwrap_or(0);
        let count_while = |predicate: fn(&&u8) -> bool| rest.iter().take_while(predicate).count();
        let (length, replacement) = match &self.operation {
            Operation::SetByte(byte) => (1, vec![*byte]),
            Operation::Increment => (1, vec![first.wrapping_add(1)]),
            Operation::Decrement => (1, vec![first.wrapping_sub(1)]),
            Operation::ReplaceVarint(value) => {
                (count_while(|byte| **byte >= 0x80) + 1, value.encode_varint())
            }
            Operation::ReplaceDigits(value) => {
                (count_while(|byte| byte.is_ascii_digit()), value.get_value().to_string().into())
            }
            Operation::Insert(inserted) => (0, inserted.clone()),
            Operation::Remove { length } => (usize::from(*length), Vec::new()),
            Operation::Repeat { length } => (0, rest[..rest.len().min((*length).into())].to_vec()),
            Operation::Truncate => (rest.len(), Vec::new()),
        };
        bytes.splice(start..bytes.len().min(start + length), replacement);
    }
}

/// Returns the item that `selector` chooses.
pub fn select_item<T>(items: &[T], selector: impl Into<usize>) -> &T {
    &items[selector.into() % items.len()]
}
