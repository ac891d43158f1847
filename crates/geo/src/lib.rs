//! Cross-region channels, link modes and global checkpoints.
