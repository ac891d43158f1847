# Bug 122: rows with another delimiter were skipped as a title

**Found by** an independent test of imports.

**How it showed.** An export with semicolons was followed by one with commas. The import skipped the
first one's 20 payments and exited with 0.

**Cause.** The check for account ids above the header split rows only with the header's delimiter.

**Fix.** It splits them with every supported delimiter, so the file is refused.

**Test.** `each_ambiguous_layout_is_named` in `import/table.rs`. No cost.
