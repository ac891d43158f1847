# A remote read of an absent account had no checkpoint number

**Found by.** An independent test of the clients.

**Symptom.** During an outage, `account show --region` said only that a new account does not exist.

**Cause.** The text of a problem document omitted its `checkpoint`.

**Fix.** The text names it, and `--json` prints the problem document.

**Tests.** `remote_read_of_an_absent_account_names_its_checkpoint` in `client_commands.rs`. It failed with
either part of the fix reverted.
