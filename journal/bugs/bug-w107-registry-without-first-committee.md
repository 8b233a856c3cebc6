# W107: the status blamed members that were all up

**Found by** a model in a draft of a test, and repeated on a devnet.

**How it showed.** Seven of nine nodes were wiped after a reseat. No launch became pending, and the publisher asked for the members of the first committee, although enough were connected.

**Cause.** A registry that did not begin empty, as in a devnet or a network from before 81e0f60, does not carry the first committee once its seats change. That [keeps it readable for older members](../decisions/checkpoints.md), and without that committee no chain starts. The status treated an unknown committee like one that is down. Networks from today's `network create` are not affected: the same steps led to a launch in 2 of 2 runs.

**Fix.** The status names the cause, and `network update --replace-committee`. On the devnet, that command and `network launch` resumed publishing.

**Test.** `TestStatusNamesAFirstCommitteeThatTheRegistryLacks` fails without the fix.
