# W42: a missing bind mount or an old store went unnoticed

**Found by** a model that read the journal, which named both as limits.

**Cause.** A mount point was found by a change of the device, which a bind mount within one file system lacks. A missing volume was refused only if the directory below it was empty.

**Fix.** On Linux 5.8 and later, a mount also counts if it shows another directory than the one that it hides. A directory that is bound to itself does not count, since systemd's sandbox makes such mounts only for the service. A store below the recorded mount point is refused whatever it holds.

A model tester showed that this let a bind mount of an unmounted volume pass, as a container runtime creates it. The record therefore also says whether the mount had a device of its own, and the loss of that is refused (`TestBindMountOfAnUnmountedVolumeIsRefused`). [W70](bug-w70-bind-mount-root.md) replaced that comparison.

**Cost.** An operator who copies the store off its volume to the same path must delete `store-volume`, as the error says.

**Token usage.** The same entry says that a failover splits a token's usage. That is no wrong answer: `token list`, the API and the manual all define the figures as what this publisher acknowledged, and their sum over the publishers is the total. One figure for all publishers would need usage records in the chain, which is a feature.

**Test.** `TestBindMountMustNotExposeAnEmptyOrOldStore`.
