# A lost site at full size

## The questions

One machine cannot answer them, since the nodes hold about 300 GB between them, and a site's links must fail together.

1. At 300 million entries and 20,000 proofs a second, do under 0.01% fail and 99% take under a second while a site is lost, slow and back again?
2. How long does a root take over three sites at that size?
3. With the first fixes to memory, which role gives way first at a million changes a second?
