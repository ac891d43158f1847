//! Compares formats with what the releases encoded. It is public for the tests of other crates.
//!
//! A file in `test-vectors/released` has a line for each variant that a format can contain, at any
//! depth: the variants that lead to it, each with its index, and then the version and a hash of a
//! sample's encoding. A line changes only when a variant is renamed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;

use serde::de::DeserializeOwned;

use super::Format;
use super::sample::{SampleSource, Variant, list_variant_indexes};
use crate::ProtocolVersion;

/// The version of the latest release.
const RELEASED_VERSION: ProtocolVersion = ProtocolVersion::V4;
const MAX_LISTED_ERRORS: usize = 30;

struct Sample {
    version: ProtocolVersion,
    hash: String,
    bytes: Vec<u8>,
    /// Whether `version` must cover every variant of the sample.
    is_shared: bool,
}

/// One sample of each variant of some formats, by its path.
#[derive(Default)]
pub struct FormatSamples(BTreeMap<String, Sample>);

impl FormatSamples {
    /// Adds a format that is sent, hashed or signed, and so has the highest version of its parts.
    pub fn add_shared<T: Format + DeserializeOwned>(mut self) -> Self {
        self.insert_samples::<T>(Vec::new(), true);
        self
    }

    /// Adds a format of a local file, which the version of its directory or ledger covers.
    pub fn add_local<T: Format + DeserializeOwned>(mut self) -> Self {
        self.insert_samples::<T>(Vec::new(), false);
        self
    }

    /// Returns the path and the encoding of each sample.
    pub fn into_encodings(self) -> BTreeMap<String, Vec<u8>> {
        self.0.into_iter().map(|(path, sample)| (path, sample.bytes)).collect()
    }

    /// Panics unless every line of the file `name` is unchanged, and every further variant of a
    /// shared format has an unreleased version. With `ZLEDGER_RELEASE_FORMATS`, it appends those.
    pub fn assert_compatible(mut self, name: &str) {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../test-vectors/released");
        let file_path = directory.join(name);
        let (text, mut errors) =
            (std::fs::read_to_string(&file_path).expect("the file exists"), Vec::new());
        for line in text.lines() {
            let (path, expected) = line.split_once(' ').expect("a line starts with a path");
            let actual = self.0.remove(path).map(|sample| sample.format_encoding());
            if actual.as_deref() != Some(expected) {
                errors.push(format!("{path} was released as {expected:?}, and is now {actual:?}"));
            }
        }
        // The file omits the paths that no release can produce, such as a decision with the reason
        // of a refund.
        let released_steps: BTreeSet<_> = text.split(['/', ' ', '\n']).collect();
        self.0.retain(|path, _| path.split('/').any(|step| !released_steps.contains(step)));
        for (path, sample) in self.0 {
            if errors.is_empty() && std::env::var_os("ZLEDGER_RELEASE_FORMATS").is_some() {
                let file = std::fs::File::options().append(true).open(&file_path);
                let line = format!("{path} {}\n", sample.format_encoding());
                file.and_then(|mut it| it.write_all(line.as_bytes()))
                    .expect("the file is writable");
            } else if sample.is_shared && sample.version <= RELEASED_VERSION {
                errors.push(format!(
                    "{path} is new, but has the released version {}",
                    sample.version
                ));
            }
        }
        assert!(
            errors.is_empty(),
            "{} samples are incompatible. Append new variants, with a version above \
             {RELEASED_VERSION} in every format that contains them:\n{}",
            errors.len(),
            errors[..errors.len().min(MAX_LISTED_ERRORS)].join("\n")
        );
    }

    fn insert_samples<T: Format + DeserializeOwned>(
        &mut self,
        path: Vec<Variant>,
        is_shared: bool,
    ) {
        let steps = path.iter().map(|((_, names), index)| format!("/{}={index}", names[*index]));
        let name = format!("{:?}{}", T::TAG, steps.collect::<String>());
        let (value, source) =
            SampleSource::build_value::<T>(&path).unwrap_or_else(|error| panic!("{name}: {error}"));
        let bytes = value.encode();
        T::decode_canonical(&bytes).unwrap_or_else(|error| panic!("{name}: {error}"));
        let hash = value.compute_hash().to_string()[..12].to_owned();
        let sample = Sample { version: value.get_version(), hash, bytes, is_shared };
        assert!(self.0.insert(name.clone(), sample).is_none(), "{name} is ambiguous");
        for enum_type in source.nested_enums {
            // A recursive enum is entered once more, and no further.
            if source.path.iter().filter(|(it, _)| *it == enum_type).count() < 2 {
                for index in list_variant_indexes(enum_type) {
                    let path = [&source.path[..], &[(enum_type, index)]].concat();
                    self.insert_samples::<T>(path, is_shared);
                }
            }
        }
    }
}

impl Sample {
    fn format_encoding(&self) -> String {
        format!("v{} {}", self.version, self.hash)
    }
}
