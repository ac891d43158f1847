//! Adds optional data to a released struct layout, which stays the same without that data.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// No sequence number, index or length reaches this value.
const MARKER: u64 = u64::MAX;

/// A counter of a released layout. With an extension, a marker and the extension precede it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extended<T>(pub u64, pub Option<T>);

impl<T: Serialize> Serialize for Extended<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self(value, None) => value.serialize(serializer),
            Self(value, Some(extension)) => (MARKER, (extension, value)).serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Extended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ExtendedVisitor(PhantomData))
    }
}

struct ExtendedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ExtendedVisitor<T> {
    type Value = Extended<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a counter, or a marker with an extension and the counter")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Extended<T>, A::Error> {
        let create_error = |length| de::Error::invalid_length(length, &self);
        match parts.next_element()?.ok_or_else(|| create_error(0))? {
            MARKER => {
                let (extension, value) = parts.next_element()?.ok_or_else(|| create_error(1))?;
                Ok(Extended(value, Some(extension)))
            }
            value => Ok(Extended(value, None)),
        }
    }
}
