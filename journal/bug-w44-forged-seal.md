# W44: a withholding publisher that forges the seal makes some members accept (open)

**Found by** a model's search for the 63 columns that contain the most members' custody: 85 of 6,000. The publisher answers their samples, and signs the seal itself.

**Cause.** A seal is the publisher's word. Members verify none of the attestations behind it.

**Why it is open.** Three designs were worked through against the code. None was built.

| Design | Obstacle |
|---|---|
| The seal carries attestations that cover 64 columns. | Members upgrade before publishers, and retain 18 days of rounds, so they must accept plain seals, and even terms without seals. A hostile publisher would use those. Ending that needs a new configuration switch that the registry key signs, and a new stored format. |
| A member also needs the certificate. | Honest rounds that were given up have none, nor have networks whose voters cover under 64 columns. Those rounds would stay `pending` forever. Every member would also download 25 KB more per round. |
| A member takes samples or seals only from other members. | A column without a live custodian has only the publisher as its source. One colluding member also defeats it. |

**What limits it.** Only members whose custody lies within the released columns accept. In a large committee the round gets no certificate, so `verify` and `sample` fail for it.

**Test.** `TestFalseSealOfThePublisherDoesNotMakeAMemberAccept` is expected to fail.
