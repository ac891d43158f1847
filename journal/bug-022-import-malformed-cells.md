# A malformed cell was paid as another amount

**Found by.** An independent test of the clients.

**Symptom.** `"12,500.00"` cut to `"12,50` paid 12.50, `"12"50` paid 1250, and an unquoted `1,250.50
S$` in a row without its last cell paid 1.

**Cause.** The CSV library reports no malformed quoting. The check for a split amount knew only the
currency code and symbols without letters, and only behind the number.

**Fix.** Each record's text must be an encoding of the cells that were read from it. A split amount
is recognized with any symbol, code or name behind it, and with a sign, symbol, code or
abbreviation before it.

A file that is cut outside quotation marks in its last cell equals a valid file without a final line
end. Both are refused, unless that cell is quoted, ignored or a currency, of which no prefix is valid.
`imports::file_that_is_cut_inside_an_unquoted_amount_is_refused` was expected to fail, and passes. A
complete file without a final line end now needs one.

**Tests.** `imports::ambiguous_file_is_named_and_sends_nothing`,
`imports::unquoted_separator_in_a_row_that_omits_a_cell_is_refused`, and the unit tests of
`table.rs` and `amount.rs`.

**Cost.** More unquoted whole amounts beside a short reference, such as `100,12A`, need quotation
marks or `--no-omitted-cells`.
