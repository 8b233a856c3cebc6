# Spreading changed records

## Problem

Records carry measured link rates, so every member signs a new one soon after its start. While records keep changing, all digests differ.
Each pull then sent the fingerprints of every differing bucket, up to ten times a second, and each change rebuilt every component's indexes.

## Options

Every member changes its uplink once within a minute. Figures are for one node, until every directory has converged.
Method: `go test ./internal/protocol/discovery -bench 'ChangeAll|ColdStart'`, the discovery component alone in virtual time, 70 ms round trips. Host load does not affect it.

| Option | Members | Received | Events | New directories | Last change arrives after |
|---|---|---|---|---|---|
| Bucket comparison, as before | 256 | 1,000 kB | 3,744 | 226 | 0.9 s |
| | 1,000 | 1,596 kB | 5,077 | 297 | 1.9 s |
| Summaries list the changes, announced every 2 s | 256 | 110 kB | 1,039 | 62 | 3.3 s |
| | 1,000 | 300 kB | 1,403 | 33 | 6.4 s |
| The same lists, only in the existing polls (chosen) | 256 | 77 kB | 438 | 59 | 6.7 s |
| | 1,000 | 264 kB | 474 | 35 | 12.7 s |

The records themselves are 174 kB at 1,000 members. Connected peers get a new record at once in every option.
With announcements every 200 ms, the summaries alone were most of the traffic: 166 kB at 120 members, against 75 kB at 2 s.

Changes of address or custody are still announced at once. At 1,000 members one now costs 1.5 kB a node and takes 0.35 s, against 3.2 kB and 0.75 s.

## Cost

A cold start of 1,000 members rose from 279 kB and 3.2 s to 371 kB and 4.4 s. The same change added 15 connections a node for the confirmation of
the own record; the two causes were not measured apart. 6,000 members were not run.
