# H96: removed bootstrap nodes delay the election after a replacement

**Trigger.** Six of eight bootstrap nodes are killed, and named in `--replace-committee` with both rotations. In 6 of 12 runs of 11 real processes, the publisher was still electing after 18 s; two such runs were watched for 40 s. Its status blamed the voters.

**Cause.** The publisher waits while the median record count of its trusted peers exceeds its own. Dead bootstrap nodes keep their sessions until a timeout, with the count from before their removal.

**Fix.** A peer that has left the registry and reports an older one does not count. Test: `TestRemovedBootstrapNodesDoNotMakeTheDirectoryIncomplete`.
