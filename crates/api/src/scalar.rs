//! Typed JSON strings. Up to 24 bytes are stored inline, so typical values don't allocate.

use std::{borrow::Borrow, fmt, ops::Deref};

use compact_str::{CompactString, format_compact};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

macro_rules! define_string {
    ($(#[$attribute:meta])* $name:ident) => {
        #[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        $(#[$attribute])*
        pub struct $name(pub CompactString);

        impl $name {
            /// Formats `value`, without allocating if the text fits inline.
            pub fn from_display(value: impl fmt::Display) -> Self {
                Self(format_compact!("{value}"))
            }

            /// Returns the text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl From<&str> for $name {
            fn from(text: &str) -> Self {
                Self(text.into())
            }
        }

        impl From<String> for $name {
            fn from(text: String) -> Self {
                Self(text.into())
            }
        }

        impl From<CompactString> for $name {
            fn from(text: CompactString) -> Self {
                Self(text)
            }
        }

        impl Deref for $name {
            type Target = str;

            fn deref(&self) -> &str {
                &self.0
            }
        }

        impl Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl PartialEq<&str> for $name {
            fn eq(&self, other: &&str) -> bool {
                self.0 == *other
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_string! {
    /// `REGION:BANK:NUMBER`. The bank chooses the number, of up to 14 digits. Bank 0 has no account, and
    /// appears only as the creditor of an ISO 20022 payment that was rejected for its message.
    #[schema(value_type = String, example = "fra:17:1001")]
    #[schema(pattern = "^[a-z][a-z0-9]{0,15}:(0|[1-9][0-9]{0,4}):(0|[1-9][0-9]{0,13})$")]
    AccountId
}

define_string! {
    /// A decimal string with at most the currency's ISO 4217 number of decimals. Replies use
    /// exactly that number.
    #[schema(value_type = String, example = "125.50", pattern = r"^[0-9]+(\.[0-9]+)?$")]
    Amount
}

define_string! {
    /// An ISO 4217 alphabetic code.
    #[schema(value_type = String, example = "EUR", pattern = "^[A-Z]{3}$")]
    Currency
}

define_string! {
    /// The name of a region.
    #[schema(value_type = String, example = "fra")]
    RegionName
}

impl AccountId {
    /// Builds the id `region:bank:number`.
    pub fn new(region: &str, bank: impl Into<u64>, number: u64) -> Self {
        Self(format_compact!("{region}:{}:{number}", bank.into()))
    }

    /// Returns the text before the first colon.
    pub fn get_region(&self) -> &str {
        self.split_once(':').map_or(self, |(region, _)| region)
    }
}
