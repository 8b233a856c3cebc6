# H68: a publisher on a slow link repeated a full round without end

**Found by** a model tester, on real processes. 81e0f60 has it too.

**How it showed.** With an uplink of 2 Mbit/s, a round of 6 MB was given up and packed again every 48 s. The submission had no acknowledgement after 420 s.

**Cause.** The members' reports lowered the row limit. But the three empty rounds before the repetition each doubled it, because an empty round was taken to mean an idle network.

**Fix.** An empty round raises the limit only while the queue is empty. In one run each, the tester's script was acknowledged after 133 to 224 s with `sha256` at 2 Mbit/s, with `kzg` at 1.5 Mbit/s, and with `uplink_mbit = 2`. Each released only one round of 48 rows.

**Test.** `TestEmptyRoundsDoNotEnlargeARoundThatIsRepeated` fails without the fix.
