# The checks of the fixes after af22cc40

## The question for a larger machine

The voters' custody sketch (L726), the timeout of store reads (H721) and the new checkpoint sections are on the path of every round. Do seals continue while a real network grows from 10 to 300 members under load, does the record check under load still pass with its deadlines, and does the reference with 6,000 members stay within 0.71 s? Eight cores are too few for each of these, so they run on one machine with 32.
