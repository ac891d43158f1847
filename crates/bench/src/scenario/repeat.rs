//! The `repeat` action, which parsing replaces with copies of the steps before it.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::Step;

const MAX_COUNT: usize = 100;
const MAX_STEP_COUNT: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Repeat {
    /// How many of the preceding steps are copied.
    steps: usize,
    /// How many copies follow them.
    count: usize,
}

#[derive(Deserialize)]
#[serde(try_from = "toml::Table")]
enum Entry {
    Step(Box<Step>),
    Repeat(Repeat),
}

impl TryFrom<toml::Table> for Entry {
    type Error = String;

    fn try_from(mut table: toml::Table) -> Result<Self, String> {
        if table.get("action").and_then(toml::Value::as_str) != Some("repeat") {
            return Step::try_from(table).map(|step| Self::Step(step.into()));
        }
        table.remove("action");
        table.try_into().map(Self::Repeat).map_err(|error| error.to_string())
    }
}

/// A copy's label ends with its number, from `_2` on.
pub(super) fn deserialize_steps<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Step>, D::Error> {
    let mut steps: Vec<Step> = Vec::new();
    for entry in Vec::<Entry>::deserialize(deserializer)? {
        match entry {
            Entry::Step(step) => steps.push(*step),
            Entry::Repeat(repeat) => {
                append_copies(&mut steps, &repeat).map_err(D::Error::custom)?;
            }
        }
    }
    Ok(steps)
}

fn append_copies(steps: &mut Vec<Step>, repeat: &Repeat) -> anyhow::Result<()> {
    super::ensure_range("steps of repeat", repeat.steps, 1, steps.len())?;
    super::ensure_range("count of repeat", repeat.count, 0, MAX_COUNT)?;
    let total_count = steps.len() + repeat.steps * repeat.count;
    super::ensure_range("the number of steps after repeat", total_count, 1, MAX_STEP_COUNT)?;
    let originals = steps[steps.len() - repeat.steps..].to_vec();
    for number in 2..repeat.count + 2 {
        steps.extend(originals.iter().map(|step| Step {
            label: step.label.as_ref().map(|label| format!("{label}_{number}")),
            ..step.clone()
        }));
    }
    Ok(())
}
