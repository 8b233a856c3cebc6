# W245: a follower could omit entries after `--base-round`

A model tester found this by reading, minutes after the namespace index had landed. No release had it.

**Trigger.** A follower skips rounds without its namespace and then waits at a lost round. The operator gives up that round and some of the skipped ones. The follower's last listed round is still on the chain, so it continued at the lost round's number, and omitted the new entries below it.

**Fix.** When the configuration changes, the lister returns to the round after the last that it listed.

**Test.** `TestFollowerAtALostRoundListsTheRoundsThatReplaceThoseBeforeIt` failed before the fix.
