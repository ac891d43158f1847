//! The replica process: threads, sockets and files.
