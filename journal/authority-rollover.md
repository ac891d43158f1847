# Replacing the certificate authority

## Problem

rustls ignores the validity of a trust anchor. With an expired authority, `--check` passed and replicas
worked, while OpenSSL clients refused them. There was no way to a new authority.

| Option | Why not |
|---|---|
| A new certificate for the same key | No help after a lost or exposed key |
| The old authority cross-signs the new one | It needs the old key, and existing authorities have a path length of 0. Not tried |
| Reload the TLS files on a signal | Three transports and the replica's proof hold the certificate. A rolling restart already fails no request |
| A bundle of both, in ordered steps (chosen) | It takes three rolling restarts |

A credential's id is the hash of its key, so signing the same request again changes only its expiry.

An expired authority fails `--check`, but not a start. Refusing would turn each later restart into an
outage, and the replacement itself needs restarts.

The test runs the guide's commands as written, under load. Its first run failed: the guide had the
operator record a new certificate before its own client trusted the new authority.
