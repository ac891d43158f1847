# `admin bank set` and `server --check` passed unusable settings

**Found by** the [unreleased work](../unreleased-work.md), and again by a review of it.

**Symptom.** `admin bank set` accepted a default account in another currency, or one that does not exist,
without a word. `server --check` passed with an expired certificate authority, although no OpenSSL client
could connect.

**Cause.** Execution cannot check the account, which may be in another region, and the command did not. rustls
ignores the validity of a trust anchor.

**Fix.** The command reads the account in its region. It refuses one that can never work: closed, or in
another currency. One that does not exist yet, or whose region does not answer, gets a warning, because 0.2.0
lets a bank open it later and lets the directory change during an outage. Until then its payments are
rejected. The API itself does not check.

A missing account that would replace another default is refused too: a typing error there turned every
payment of that bank into a final rejection. A first default may still be missing. Its payments are rejected
with or without the entry, so the command makes nothing worse, and `bank add` must name it before the bank
can open any account. An account whose region does not answer cannot be checked, and the command then fails
for that region, unless `--region` omits it.

`--check` fails for an expired authority. A start only logs an error, since the replicas still accept each
other.

**Tests.** `unusable_default_account_is_refused_and_a_missing_one_is_reported` and
`credentials::expired_authority_fails_the_check_but_its_replica_starts` failed before. The first also fails
without the refusal of a replacement.
