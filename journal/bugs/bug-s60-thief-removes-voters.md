# S60: a thief who removes the voters keeps every old round

**Trigger.** A thief of both keys seats its own committee, and removes the honest members. The operator rotates the registry key with `--keep-local-registry`. On 12 real processes, no voter of the operator's registry was asked, and the prompt spoke only of certificates that may become invalid.

**Cause.** Removed members have no records. The update then had no ranges, so its list of final committees applied to all rounds, and that list had the thief's acting committee. Earlier genuine committees were missing from it. A thief who left one colluding voter decided the ranges without any prompt.

**Fix.** The command also asks the removed voters that are bootstrap nodes. Without ranges it does not list the acting committee. It asks if at most half of the operator's voters answered. Test: `TestThiefWhoRemovedTheVotersGetsNoEarlierRound`; the requests to bootstrap nodes were checked only by a script on real processes.
