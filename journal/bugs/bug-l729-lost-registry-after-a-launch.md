# L729: a lost registry replaced the one of a launch

**Found by** a model that tested the operator's tools. After a restore and a launch, one node of the lost history started. All nodes adopted its registry, which had removed the custodians of newly acknowledged data.

**Cause.** Nodes follow the highest registry version, whatever their configuration. Only the next registry change counted on from the launch's version.

**Fix.** A launch of a network that has run signs the registry again, above its own version. So does a rotation of the publisher key with under half of the voters intact. A replacement already did.

**Cost.** Without a list of seats, the new version is a new committee of the same members. Other copies of the operator's directory download it.

**Limit.** A launch from a directory that precedes the first launch, with nodes that have no round, looks like the first launch and signs no registry.

**Tests.** `TestLaunchSupersedesALostRegistry` and `TestUpdatesAfterARestoreOfAllVotersNeedAConfirmation`.
