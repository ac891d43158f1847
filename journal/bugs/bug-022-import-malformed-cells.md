# A malformed cell was paid as another amount

**Found by.** An independent test of the clients.

**Symptom.** `"12,500.00"` cut to `"12,50` paid 12.50, `"12"50` paid 1250, and an unquoted `1,250.50
S$` in a row without its last cell paid 1.

**Cause.** The CSV library reports no malformed quoting. The check for a split amount knew only the
currency code and symbols without letters, and only behind the number.

**Fix.** Each record's text must be an encoding of the cells that were read from it. A split amount
is recognized with any symbol, code or name behind it, and with a sign, symbol, code or
abbreviation before it.

A file that is cut outside quotation marks in its last cell equals a valid file without a final
newline. Refusing every such file was built and reverted: RFC 4180 allows them, spreadsheets write
them, release 0.2.0 imported them, and 16 of the project's own tests had one. A cut at a line end would
have stayed undetected all the same. The file is refused if it ends in the only amount that lacks two
decimals (`unterminated_last_row_is_refused_only_if_its_amount_lacks_the_others_decimals`).

**Tests.** `imports::ambiguous_file_is_named_and_sends_nothing`,
`imports::unquoted_separator_in_a_row_that_omits_a_cell_is_refused`, and the unit tests of
`table.rs` and `amount.rs`.

**Cost.** More unquoted whole amounts beside a short reference, such as `100,12A`, need quotation
marks or `--no-omitted-cells`.
