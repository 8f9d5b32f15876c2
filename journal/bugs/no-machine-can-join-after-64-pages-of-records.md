# No machine could join after 64 pages of records

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** After 70 changes with large limits, every `join` said that the chain lacked its record.

**Cause** A round stops at 64 pages, and `join` began each at record 0.

**Fix** It checks each round, and goes on from its end. So do commands that catch up.

**Test** None in CI, since it takes over 64 MiB of records. The script that found it was run again.

**Cost** `join` holds the whole chain in memory.
