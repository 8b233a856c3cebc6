# H714: after a confirmed removal, the seats lacked 64 columns until `--reseat`

**Found by** a model that followed the leads of earlier reports. Two full-custody members were added before they had started, and the old hub was removed. Their start did not resume acknowledgements.

**Cause.** Only a change that added members gave free seats to those without a record.

**Fix.** A change that takes the voters below 64 columns does so too.

**Cost.** That committee takes over only once enough of its seats have started.

**Test.** `TestMemberThatStartsAfterTheRemovalOfTheLastFullCustodyVoterHasASeat`.
