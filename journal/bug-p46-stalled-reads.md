# P46: stalled reads exceed their memory limit (open)

**Found by** a model tester's record check, on real processes.

**How it showed.** Sixty clients that stopped reading from a member's API added about 300 MB to its memory, whereas the manual states buffers of about 40 MB. Another read of 12 MB then took 20 to 33 s on saturated cores, and 1 to 8 s otherwise.

The cause is not traced, and the repository has no test for it.
