# L51: a lost registry replaces one that was signed offline after a launch

**Trigger.** After a launch from a backup, a second copy of that backup signs a registry offline, and `registry send` confirms it. A node returns with two lost registry changes. On 8 real processes, the confirmed member left the registry.

**Cause.** A registry counts on from the last update that its directory knows, and this directory lacked the launch.

**Fix.** `registry send` refuses an unconfirmed registry below the last recovery, and repeating the change with the new `updates.bin` signs it again. Signing a registry in every launch was rejected, because it changes the default committee while the voters are recovering. Test: `TestLostRegistryReplacesNoneThatWasSignedOfflineAfterALaunch`.
