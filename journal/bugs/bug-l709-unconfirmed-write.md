# L709: any 200 to a PUT counted as stored

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A proxy answers with a maintenance page and status 200. The archiver advanced past segments that did not exist.

**Cause.** The store trusted the status. The S3 library also took any XML or HTML document for an empty list.

**Fix.** A write reads the last byte back. A list needs its root element, and a read refuses an HTML page. The next survey checks the segment too.

**Cost.** Two small reads for each write, and four for the check.

**Test.** `TestFaultyServerGivesTheRightAnswerOrAnError` and `TestArchiverSurvivesEachStoreFaultAtEachRequest`.
