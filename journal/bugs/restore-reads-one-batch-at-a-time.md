# A restore read one batch at a time

**How it showed** In the simulator, with requests of 50 to 100 ms, a restore of 14 batches took over 30 s.

**Cause** It made eight round trips in a row for each recent batch, searched for the store's end six times, and read the newest header again for each witness.

**Fix** It reads eight batches at once, takes the first that is missing as the end, and has the newest header at hand.

**Test** The simulator's operator gives a restore 30 s.
