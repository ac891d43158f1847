//! Identifiers, commands, events, heads, checkpoints and their canonical encoding.
