//! Mirrors of remote balances as of a checkpoint.
