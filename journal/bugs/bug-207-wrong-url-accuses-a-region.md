# Bug 207: a wrong URL or trust root accused an honest region

**Found by** an independent test of the auditor.

**How it showed.** A cluster file with the URL of another region or ledger gave an `invalid_reply` in the region under which it
was listed. `export` took that URL's blocks, and `replay` then reported a `hash_mismatch`.

**Cause.** A reply was attributed to a region by its URL alone.

**Fix.** A reply of another region counts as no answer. A statement, member set or alarm that no key of the trust root
signs is a finding without a region. It keeps status 3, because a region that restarts as a new ledger looks
the same. `export` reads pages only from a replica that has signed a statement.

**Test.** `url_of_another_region_accuses_no_region`, `url_of_another_ledger_accuses_no_region` and
`export_reads_no_block_from_a_url_of_another_region`.

**Cost.** One more request for each source of an export. A status has no signature, so the quarantine of a replica of
another ledger with the same certificate authority and region name is still reported under that name.
