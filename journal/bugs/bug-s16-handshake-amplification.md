# S16: a client flooded a silent address

A model found it by reading. A member's record can name any address, and a client repeated its handshake to it ten times a second. On loopback, one dial sent 100,800 bytes.

**Cause.** `shaper.Repeater` treated an address that had never answered like a flooded node.

**Fix.** Until a host answers the handshake, each repeat adds 20 ms to a period that all its ports and later dials share. A host is an IPv4 address or an IPv6 /56. A process's first three dials repeat at most 24, 12 and 10 packets, instead of 78 for each port.

Repeating nothing before an answer would be stricter, but a flooded member cannot be told from a silent address, and [flooded-downlinks.md](../decisions/flooded-downlinks.md) shows that reads need the repeats.

**Cost.** A client makes fewer attempts at a member that drops nearly all packets. Each new client process still sends a silent host up to 29 kB beyond QUIC's own packets.

**Tests.** `TestClientSendsLittleToASilentAddress` failed before the fix. `TestRepeatsToASilentHostBackOffAcrossDialsAndPorts` covers later dials.
