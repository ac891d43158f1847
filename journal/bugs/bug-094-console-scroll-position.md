# Bug 94: the console's tables lost their scroll position at each refresh

**Found by** an independent test of the console at a width of 390 px.

**Cause.** Any changed figure replaced all children of a section, its scroller included.

**Fix.** A refresh keeps every element whose tag and attributes are unchanged, in all sections.

**Test.** "a narrow page keeps the scroll position and focus of its links", in Chromium. No cost.
