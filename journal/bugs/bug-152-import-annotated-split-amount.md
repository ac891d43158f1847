# A split amount with an annotation was paid as another amount

**Found by.** An independent test of the fixes of the clients.

**Symptom.** In a row without its last cell, an unquoted `1,250 incl. VAT` paid 1.00.

**Cause.** The check guessed from the words behind the number whether they are a reference.

**Fix.** A pair of cells that starts with one number is refused, whatever words follow. It is accepted
only if the number continues as an identifier, as in `3,12/2027`. A word before the number still makes a
reference, as in `Invoice 7,100.00`.

**Tests.** `unquoted_separator_in_a_row_that_omits_a_cell_is_refused`. Its case `3,12 High Street` now
needs `--no-omitted-cells`, because nothing tells it from `12,50 Including Tax`.

**Cost.** A whole amount before a reference that starts with a short number needs quotation marks or
that option.
