# L21: an unsent `--base-round` update could revoke later acknowledgements

**Found by** a model tester, by reading. It was not shown on real processes.

**Cause.** Only a base that the command chose itself was signed during a suspension. If an update with `--base-round` was stored but not sent, publishing went on. Any later command sent it, and so revoked everything acknowledged meanwhile.

**Fix.** `--base-round` suspends publishing too, after its confirmation. A base is now stored only once a bootstrap node has the suspension.

**Cost.** The command signs two updates instead of one.

**Test.** `TestChosenBaseIsSignedDuringASuspension` fails without the fix.
