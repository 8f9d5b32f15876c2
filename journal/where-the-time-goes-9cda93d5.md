# Where the time goes: the fourth table

## The questions

One machine cannot answer them. The nodes hold about a terabyte between them, and their links, disks and cores must be their own.

1. With whole batches sent first to the quickest majority, and a heartbeat behind each batch, how far are a root and a cosigned proof from their floors?
2. Is a proof server back within 15 s of a power cut, now that it reads its segments in order first? How long does a past portfolio take?
3. With [the second flood's](runs/sites-at-full-size.md) three causes mended, does a million changes a second hold for 30 minutes? If not, what rate does?
