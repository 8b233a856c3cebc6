# H709: on a bucket that forbids overwrites, the archiver stored nothing after a restart

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The bucket has a retention policy, and the network has an update.

**Cause.** Each process wrote the updates again.

**Fix.** No write replaces an object, and an existing object of updates counts as stored.

**Cost.** The archiver cannot repair a damaged object by writing it again, so the operator must delete it first.

**Test.** `TestArchiverSurvivesEachStoreFaultAtEachRequest` counts replaced objects.
