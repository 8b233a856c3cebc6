# H712: an offline admission seated a committee that could not certify

**Found by** a model that tested the operator's tools. `registry requests` ran while 6 of 9 voters were down, and `admit --offline` seated the other three without a prompt.

**Cause.** It reseated from the members that had been up, even if the wave was not safe. The hazards of a committee need records, which an offline command lacks.

**Fix.** It keeps the seats unless the collected wave is safe.

**Cost.** The members of the previous wave get their seats only with the next safe wave.

**Test.** `TestOfflineAdmissionSeatsNobodyWhileNoWaveIsSafe`.
