//! QUIC transport between regions.
