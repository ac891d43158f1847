//! A deserializer without input, which builds a value of any type with chosen variants.

use serde::de::value::{BorrowedBytesDeserializer, Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

use crate::Currency;

/// The columns of one hold of 5 JPY from account `0:1:2` to `1:3:4`.
const HOLD_COLUMNS: &[u8] = b"\x01\x01\0\x01\0sixteen id bytes\
    \0\0\0\0\0\x01\0\x02\0\0\0\x01\0\x03\0\x04\0\0\0\x88\x03\0\x05\0\0";
/// The columns of that hold's sum.
const PAYER_COLUMNS: &[u8] = &[1, 0, 0, 0, 1, 0, 2, 0, 1, 0, 5];

/// An enum's name, and those of its variants.
pub(super) type EnumType = (&'static str, &'static [&'static str]);

/// An enum and the index of a variant.
pub(super) type Variant = (EnumType, usize);

/// Iterates over the variants that have an encoding. The names of the others start with `Excluded`.
pub(super) fn list_variant_indexes((_, names): EnumType) -> impl Iterator<Item = usize> {
    (0..names.len()).filter(|&index| !names[index].starts_with("Excluded"))
}

/// Gives each option a value and each collection one item, so that every nested type is reached.
#[derive(Default)]
pub(super) struct SampleSource {
    /// The variants to choose, from the outermost. Every other enum gets its first variant.
    pub path: Vec<Variant>,
    /// The enums that the last variant of `path` contains directly.
    pub nested_enums: Vec<EnumType>,
    /// The value of every string.
    text: &'static str,
    /// The number of variants of `path` that were chosen.
    chosen_count: usize,
    /// The number of variants that enclose the current value.
    depth: usize,
    /// The number of those that are in `path`.
    chosen_depth: usize,
}

impl SampleSource {
    /// Returns a value with the variants of `path`, and the source that has built it.
    pub fn build_value<T: DeserializeOwned>(path: &[Variant]) -> Result<(T, Self), Error> {
        let build_with = |text| {
            let mut source = Self { path: path.to_vec(), text, ..Self::default() };
            T::deserialize(&mut source).map(|value| (value, source))
        };
        // Some strings must be a BIC, and others a principal.
        build_with("BANKSGSGXXX").or_else(|_| build_with("operator"))
    }
}

/// The number of remaining items of a sequence or a map.
struct Items<'a>(&'a mut SampleSource, usize);

/// The index of the chosen variant.
struct Choice<'a>(&'a mut SampleSource, usize);

macro_rules! deserialize_constants {
    ($($method:ident: $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut SampleSource {
    type Error = Error;

    // A `u16` must be a valid currency.
    deserialize_constants! {
        deserialize_any: visit_u8(1),
        deserialize_bool: visit_bool(true),
        deserialize_u16: visit_u16("JPY".parse::<Currency>().expect("a currency").into()),
        deserialize_bytes: visit_bytes(&[1; 64]),
        deserialize_byte_buf: visit_bytes(&[1; 64]),
        deserialize_unit: visit_unit(),
    }

    serde::forward_to_deserialize_any! {
        u8 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 char unit_struct identifier ignored_any
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(self.text)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(self.text)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self, 1))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, length))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let columns = match name {
            "HoldColumns" => HOLD_COLUMNS,
            "PayerColumns" => PAYER_COLUMNS,
            _ => return visitor.visit_newtype_struct(self),
        };
        visitor.visit_newtype_struct(BorrowedBytesDeserializer::new(columns))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, length))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (enum_type, outer_depths) = ((name, variants), (self.depth, self.chosen_depth));
        let mut index = list_variant_indexes(enum_type).next().unwrap_or(0);
        if outer_depths == (self.chosen_count, self.chosen_count) {
            match self.path.get(self.chosen_count) {
                Some(&(expected_type, chosen_index)) if expected_type == enum_type => {
                    index = chosen_index;
                    self.chosen_count += 1;
                    self.chosen_depth += 1;
                }
                None if !self.nested_enums.contains(&enum_type) => {
                    self.nested_enums.push(enum_type)
                }
                _ => {}
            }
        }
        self.depth += 1;
        let result = visitor.visit_enum(Choice(self, index));
        (self.depth, self.chosen_depth) = outer_depths;
        result
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = remaining_count;
        seed.deserialize(&mut *self.0).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.1)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de> de::EnumAccess<'de> for Choice<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.1 as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Choice<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, length))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, fields.len()))
    }
}
