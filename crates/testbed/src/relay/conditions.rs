//! The parameters of an emulated link.

use std::io;

use serde::{Deserialize, Serialize};

/// The conditions of a link, which apply to each of its directions. The default is an ideal link.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default)]
pub struct LinkConditions {
    /// The round trip of an idle link. Each direction adds half.
    pub rtt_ms: f64,
    /// The largest random addition to the round trip. Each direction adds up to half.
    pub jitter_ms: f64,
    /// The share of datagrams lost in each direction.
    pub loss_percent: f64,
    /// The mean number of consecutive datagrams per loss. At 1 or less, losses are independent.
    pub loss_burst_length: f64,
    /// The capacity of each direction, including IP and UDP headers. 0 is unlimited.
    pub bandwidth_mbit: f64,
}

impl LinkConditions {
    /// Checks that every value is in range. The error names the field and its value.
    pub fn validate(&self) -> io::Result<()> {
        let mut fields = vec![
            ("rtt_ms", self.rtt_ms, 0.0..=60_000.0),
            ("jitter_ms", self.jitter_ms, 0.0..=60_000.0),
            ("loss_percent", self.loss_percent, 0.0..=100.0),
            ("loss_burst_length", self.loss_burst_length, 0.0..=1e6),
        ];
        if self.bandwidth_mbit != 0.0 {
            fields.push(("bandwidth_mbit", self.bandwidth_mbit, 0.001..=1e6));
        }
        match fields.into_iter().find(|(_, value, range)| !range.contains(value)) {
            None => Ok(()),
            Some((name, value, range)) => {
                let (minimum, maximum) = range.into_inner();
                let message = format!("{name} is {value}, expected {minimum} to {maximum}");
                Err(io::Error::new(io::ErrorKind::InvalidInput, message))
            }
        }
    }
}
