# L55: an interrupted rotation undoes a confirmed registry change

**Trigger.** `network update --rotate-registry-key` is killed after it has stored its update. Another copy of the directory then changes the registry, and the voters confirm that. The repeated rotation succeeds, and the change is gone, so a removed member would be back. A script with random concurrent and killed commands on 8 real processes found it in the 18th pair of its second run.

**Cause.** The rotation reserved a registry head, but a later command simply took a higher one. Nodes replace any registry of the old key by that of the new one. The model of the design has one kind of version, and so missed it.

**Fix.** Each command sees the other at the voters that their reservations share. A registry command waits while an update is reserved but not sent, and an update gives up if a higher head has followed its own. Test: `TestNoRegistryChangeIsConfirmedWhileARotationIsSignedButNotSent`. The second half, a race within milliseconds, has no deterministic test.
