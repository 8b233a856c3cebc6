# P21: `init` needed hard links, and a refused UPnP mapping counted as granted

**Found by** a model tester, both by reading.

## Hard links

**Cause.** A key file got its name by a hard link, which fails if the name exists. FAT and some network file systems have no hard links.

**Fix.** If the link fails for another reason than an existing name, the file is renamed under a lock, after a check that the name is free. An empty `.lock` file remains beside it.

**Test.** `TestKeyFileIsCreatedOnceWithoutHardLinks` injects the link's error, and fails without the fallback. No real FAT volume was used.

## UPnP

**Cause.** libp2p's `AddMapping` returns nil when the router refuses. No wrong address was advertised, but NAT-PMP was not tried again.

**Fix.** `requestByUPnP` reads the mapping back. A refusal is logged, and both protocols are retried.

**Test.** `TestRefusedUPnPMappingIsAnError` uses a mock. No real router was used.
