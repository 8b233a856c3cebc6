# P47: `downlink_mbit` does not limit reads (open)

**Found by** a model tester's record check, on real processes. 81e0f60 has it too.

**How it showed.** With a cap of 8 Mbit/s, `GET /v1/data` downloaded at 250 to 400 Mbit/s on loopback. The manual says that the setting caps the measured rate, but the changelog said that the node never uses more.

The changelog now describes the behavior, which is unchanged. The repository has no test for it.
