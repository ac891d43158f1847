//! The time input of sans-IO code.

/// A reading of both clocks, which the driver passes in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Microseconds since an arbitrary start. It never decreases, and drives all timeouts.
    pub monotonic_us: u64,
    /// Unix time, which may jump. It is only recorded, or compared with recorded times.
    pub unix_ms: u64,
}

impl Now {
    /// Returns the monotonic time in milliseconds.
    pub fn monotonic_ms(self) -> u64 {
        self.monotonic_us / 1000
    }
}
