//! A sample of each variant of the public formats, in each position where its enum occurs.
//!
//! The samples come from the types' `Deserialize`, so a new variant adds vectors by itself.

use serde_json::{Value, json};
use zledger_types::encoding::FormatSamples;
use zledger_types::*;

pub fn list_vectors() -> Vec<Value> {
    let events = FormatSamples::default().add_shared::<Event>().into_encodings();
    let mut others = FormatSamples::default()
        .add_shared::<Checkpoint>()
        .add_shared::<zledger_audit::Evidence>()
        .add_shared::<HoldBatch>()
        .add_shared::<OutcomeBatch>()
        .add_shared::<Receipt>()
        .add_shared::<TransferProof>()
        .into_encodings();
    // A nested event has the layout of a top-level one.
    let event_paths: Vec<_> = events.keys().filter_map(|it| it.strip_prefix("Event/")).collect();
    others.retain(|name, _| !event_paths.iter().any(|path| name.ends_with(&format!("/{path}"))));
    let describe_sample = |(name, bytes): (String, Vec<u8>)| {
        let type_name = name.split('/').next();
        json!({"name": name, "valid": true, "type": type_name, "bytes": hex::encode(bytes)})
    };
    events.into_iter().chain(others).map(describe_sample).collect()
}
