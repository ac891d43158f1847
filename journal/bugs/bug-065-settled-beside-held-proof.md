# Bug 65: a lookup showed "settled" beside a verified proof of "held"

**Found by** an independent test of the console.

**How it showed.** With the source region down, the destination's record said settled, and the green
"Proof verified" beside it said held.

**Cause.** The status is current, and the proof is of the latest checkpoint, which may end before the
hold does. The page treated every valid proof alike.

**Fix.** If the two differ, the page says which is which, and a proof that does not cover the shown status
is titled "Only the hold is proven", in gray.

**Test.** "a lookup says so if its proof does not cover the status beside it", in Chromium. It edits the
status in a real lookup's reply, because the real window depends on the checkpoints' timing. No cost.
