# W244: a key rotation could commit a forged namespace index

A model tester found this by reading, minutes after the index had landed, and showed it in a unit test. No release had it.

**Trigger.** The thief of the publisher key signs a checkpoint that counts one more genuine round, and has a span that calls earlier rounds empty. One member, with or without a seat, reports it during the rotation. The base then had that span, signed by the registry key, and lists would omit the acknowledged entries of up to 20,480 rounds. No voter sees such a checkpoint, so their checks do not help.

**Cause.** A base takes the rounds of a checkpoint without a proof. It replaced that checkpoint's floor and token log by the proven ones, but not its index.

**Fix.** It takes the index only from the proof too. The next publisher adds a missing span again.

**Outside the threat model.** A thief of both keys can commit a false span with its own committee, and `--base-round` keeps it if it names a round up to the base. By reading `encodeBase`, the same proof's gaps and floor are kept too, and hide or delete the same entries. So dropping the index would slow lists and protect nothing. `docs/promises.md` states this under the registry key.

**Test.** `TestBaseTakesItsIndexOnlyFromAProof` failed before the fix.
