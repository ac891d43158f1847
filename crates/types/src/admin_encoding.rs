//! The stored layouts of [`Administration`], which is nested in snapshots and replay states.
//!
//! At protocol version 1 it has the layout that release 0.1 reads. From version 2 on, a marker
//! takes the position of that layout's first field, and all fields follow. Version 4 has another
//! marker, and appends the fields that the derived layout skips. Version 5 has a third, and appends
//! its own fields to those.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Administration, ProtocolVersion};

/// No chain reaches this height.
const VERSION_2_MARKER: u64 = u64::MAX;
const VERSION_4_MARKER: u64 = u64::MAX - 1;
const VERSION_5_MARKER: u64 = u64::MAX - 2;

/// The derived layout.
struct AllFields<T>(T);

impl Serialize for AllFields<&Administration> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Administration::serialize(self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for AllFields<Administration> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Administration::deserialize(deserializer).map(Self)
    }
}

impl Serialize for Administration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.protocol_version >= ProtocolVersion::V4 {
            let Self {
                debit_scopes,
                drain_countdowns,
                debited_banks,
                detours,
                suspended_banks,
                readmissions,
                head_secret,
                recovery_quorum,
                approvals,
                ..
            } = self;
            let fields = (
                AllFields(self),
                debit_scopes,
                drain_countdowns,
                debited_banks,
                detours,
                suspended_banks,
                readmissions,
                head_secret,
                recovery_quorum,
                approvals,
            );
            if self.protocol_version >= ProtocolVersion::V5 {
                return (VERSION_5_MARKER, fields, (self.version_5_height,)).serialize(serializer);
            }
            return (VERSION_4_MARKER, fields).serialize(serializer);
        }
        if self.protocol_version > ProtocolVersion::V1 {
            return (VERSION_2_MARKER, AllFields(self)).serialize(serializer);
        }
        let Self { changed_height, link, drain_limits, credentials, directory, .. } = self;
        (changed_height, (link, drain_limits, credentials, directory)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Administration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, LayoutVisitor)
    }
}

struct LayoutVisitor;

impl<'de> Visitor<'de> for LayoutVisitor {
    type Value = Administration;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a height or a version marker, and the other fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Administration, A::Error> {
        let create_error = |length| de::Error::invalid_length(length, &self);
        let changed_height = parts.next_element()?.ok_or_else(|| create_error(0))?;
        if matches!(changed_height, VERSION_4_MARKER | VERSION_5_MARKER) {
            let (
                AllFields(administration),
                debit_scopes,
                drain_countdowns,
                debited_banks,
                detours,
                suspended_banks,
                readmissions,
                head_secret,
                recovery_quorum,
                approvals,
            ) = parts.next_element()?.ok_or_else(|| create_error(1))?;
            let administration = Administration {
                debit_scopes,
                drain_countdowns,
                debited_banks,
                detours,
                suspended_banks,
                readmissions,
                head_secret,
                recovery_quorum,
                approvals,
                ..administration
            };
            if changed_height == VERSION_4_MARKER {
                return Ok(administration);
            }
            let (version_5_height,) = parts.next_element()?.ok_or_else(|| create_error(2))?;
            return Ok(Administration { version_5_height, ..administration });
        }
        if changed_height == VERSION_2_MARKER {
            let AllFields(administration) = parts.next_element()?.ok_or_else(|| create_error(1))?;
            return Ok(administration);
        }
        let (link, drain_limits, credentials, directory) =
            parts.next_element()?.ok_or_else(|| create_error(1))?;
        let defaults = Administration::default();
        Ok(Administration {
            changed_height,
            link,
            drain_limits,
            credentials,
            directory,
            ..defaults
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ApprovalThreshold, BankId, DebitScope, RegionId};

    #[test]
    fn version_4_stores_its_fields() {
        let currency = "EUR".parse().unwrap();
        let administration = Administration {
            protocol_version: ProtocolVersion::V4,
            debit_scopes: [(BankId(1), DebitScope::HomeChecked)].into(),
            debited_banks: [(RegionId(1), [BankId(2)].into())].into(),
            detours: [(RegionId(1), false)].into(),
            suspended_banks: [BankId(2)].into(),
            recovery_quorum: Some(6),
            approvals: crate::Approvals {
                thresholds: [(currency, ApprovalThreshold { amount: 3, day: 2, used_amount: 1 })]
                    .into(),
                open: Vec::new(),
            },
            ..Administration::default()
        };
        let mut bytes = Vec::new();
        postcard::to_extend(&administration, &mut bytes).unwrap();
        assert_eq!(postcard::from_bytes_exact::<Administration>(&bytes).unwrap(), administration);
    }
}
