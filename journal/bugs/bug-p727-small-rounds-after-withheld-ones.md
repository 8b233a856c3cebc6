# P727: Rounds stay small after withheld ones

Open. A model found it in a simulation with 240 members.

After 13 withheld rounds, the next five had 34 of 48 rows on average.

## Cause

It was not traced.

## Test

It has no test, because it is known from one run only.
