# A label with special casing or an unlisted invisible character paid again

**Found by.** An independent test of the fixes of the clients.

**Symptom.** `AUSSENSTÄNDE` after `Außenstände` paid every row again. So did a Greek final sigma, U+FE0F
and U+061C.

**Cause.** Labels were lowercased one character at a time, and the invisible characters were a short
list.

**Fix.** A folded label uses the full case mappings and Unicode's properties of ignorable, control and
format characters. The numbered markers keep their ids, which 0.2.0 also reads. If the folded label
differs, it gets one more marker.

**What stays open.** A marker of 0.2.0 is a hash of the unfolded label, and infinitely many fold to one
text. Up to 128 special casings and the common stray characters are looked up.

**Tests.** `special_casing_or_an_ignorable_character_makes_no_new_label` and
`marker_of_an_unfolded_label_is_found`.
`marker_of_an_unfolded_label_is_found_with_any_invisible_character` is expected to fail.

**Cost.** One more lookup in each region. `Maße` and `Masse` are one label.
