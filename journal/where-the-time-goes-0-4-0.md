# Where the time goes: the last table

## The questions

One machine cannot answer them. The nodes hold about a terabyte between them, and their links, disks and cores must be their own.

1. On the same machines and in turn, how do 1,000 batches of `76499c28` and of this release compare?
2. What do three sites, a slow machine of each role, and a lost site cost at that size?
3. With proof servers split by key range and four keepers, what still gives way at a million changes a second?
