# Fewer bytes for a row

## The problem

Between machines, 14 of a batch's 52 ms were its upload, with names of 8 digits. Links carry 1 to 3 Gbit/s, and the leader sends each byte on to
two or four followers. At 2 Gbit/s with three nodes, a byte of a row costs 8 ns. A row was 23 bytes with a number for a name, 51 with a UUID and 79 with 64 bytes:
by that sum 9, 20 and 32 ms for 50,000. So a way to save a byte pays if it takes well under 8 ns.

Rows that go ahead of the close gain no time from this, only log, memory and bandwidth. It is for whole batches, and for catching up.

## How it was measured

`experiments/row-bytes` makes nine kinds of name, 200 assets with 2 to 18 decimals, and amounts over seven orders of size, a third of them round. In
*scattered* traffic every row is of another account. In *trades*, five rows are two sides and a fee, and 20 market makers are in most. The names were fixed before any
codec was written, though by the same author. Every frame is decoded and compared. [Its results](../experiments/row-bytes/results.md) have every option for every name at 50, 512 and 4,096 rows.
The machine was busy, so times are good to about a third. Bytes are exact.

Bytes / ns to encode / ns to decode, for one row of scattered traffic in frames of 512. A `+` adds to "both".

|  | numeric | uuid | e-mail | long-path | long-hex | long-base62 |
|---|---|---|---|---|---|---|
| plain | 22.8 / 14 / 20 | 51.1 / 12 / 17 | 42.5 / 18 / 25 | 79.1 / 14 / 18 | 79.1 / 12 / 20 | 79.1 / 12 / 18 |
| plain, lz4 | 21.1 / 62 / 32 | 49.4 / 84 / 36 | 31.4 / 95 / 42 | 57.0 / 151 / 45 | 77.4 / 121 / 50 | 79.0 / 45 / 23 |
| plain, zstd -3 | 21.2 / 50 / 30 | 50.3 / 45 / 21 | 31.1 / 82 / 44 | 55.2 / 124 / 57 | 79.1 / 46 / 21 | 79.1 / 31 / 18 |
| plain, zstd 1 | 17.2 / 100 / 51 | 36.1 / 92 / 46 | 26.8 / 126 / 65 | 40.4 / 179 / 78 | 52.2 / 104 / 62 | 65.1 / 91 / 74 |
| plain, zstd 3 | 17.0 / 153 / 59 | 34.9 / 199 / 54 | 26.1 / 181 / 66 | 39.7 / 281 / 85 | 50.6 / 320 / 78 | 64.3 / 280 / 88 |
| asset table | 20.5 / 31 / 14 | 48.8 / 26 / 12 | 40.3 / 29 / 13 | 76.8 / 29 / 13 | 76.8 / 28 / 15 | 76.8 / 27 / 13 |
| powers of ten | 17.8 / 32 / 11 | 46.1 / 29 / 10 | 37.5 / 30 / 10 | 74.1 / 25 / 10 | 74.1 / 28 / 12 | 74.1 / 25 / 10 |
| both | 15.5 / 44 / 14 | 43.8 / 35 / 12 | 35.3 / 39 / 12 | 71.8 / 33 / 12 | 71.8 / 38 / 14 | 71.8 / 35 / 13 |
| + lz4 | 14.5 / 66 / 19 | 41.8 / 92 / 26 | 25.0 / 100 / 22 | 49.9 / 144 / 37 | 69.6 / 133 / 39 | 71.1 / 40 / 15 |
| + zstd 1 | 10.5 / 79 / 29 | 25.5 / 70 / 28 | 19.2 / 114 / 36 | 29.8 / 162 / 61 | 39.3 / 96 / 41 | 54.7 / 92 / 61 |
| + zstd 1, long matches | 10.5 / 63 / 21 | 25.5 / 67 / 27 | 19.2 / 111 / 35 | 29.7 / 165 / 60 | 39.3 / 92 / 42 | 54.7 / 98 / 64 |
| + zstd 1, read by ruzstd | 10.5 / 73 / 66 | 25.5 / 68 / 155 | 19.2 / 116 / 126 | 29.8 / 172 / 268 | 39.3 / 95 / 271 | 54.7 / 94 / 258 |
| + deflate 1 | 10.8 / 120 / 62 | 27.2 / 321 / 164 | 20.2 / 242 / 126 | 34.3 / 408 / 215 | 41.6 / 477 / 270 | 54.8 / 299 / 202 |
| + shapes | 12.6 / 55 / 25 | 24.8 / 95 / 43 | 35.2 / 272 / 49 | 27.7 / 186 / 55 | 40.8 / 116 / 24 | 71.7 / 529 / 70 |
| + templates | 11.7 / 54 / 21 | 23.3 / 71 / 26 | 35.5 / 103 / 33 | 33.4 / 78 / 34 | 39.9 / 111 / 45 | 71.9 / 68 / 34 |
| + once | 16.5 / 49 / 15 | 44.8 / 47 / 14 | 36.3 / 59 / 14 | 72.8 / 43 / 13 | 72.8 / 51 / 17 | 72.8 / 47 / 15 |
| + once, templates | 12.7 / 63 / 23 | 24.3 / 82 / 29 | 36.5 / 99 / 30 | 34.4 / 85 / 36 | 40.9 / 120 / 46 | 72.9 / 80 / 38 |
| + once, zstd long | 11.5 / 69 / 22 | 26.5 / 78 / 29 | 20.2 / 130 / 40 | 30.7 / 172 / 60 | 40.3 / 108 / 44 | 55.7 / 97 / 59 |

With trades:

|  | numeric | uuid | e-mail | long-path | long-hex | long-base62 |
|---|---|---|---|---|---|---|
| plain | 21.9 / 10 / 17 | 44.5 / 9 / 16 | 37.5 / 12 / 25 | 66.8 / 10 / 15 | 66.9 / 11 / 16 | 66.9 / 9 / 15 |
| plain, zstd 1 | 12.4 / 92 / 49 | 19.1 / 110 / 56 | 16.1 / 102 / 58 | 22.0 / 129 / 64 | 24.6 / 123 / 50 | 28.5 / 107 / 50 |
| both | 14.1 / 34 / 11 | 36.7 / 36 / 13 | 29.7 / 34 / 11 | 59.1 / 27 / 11 | 59.1 / 32 / 11 | 59.1 / 28 / 10 |
| + zstd 1 | 8.3 / 69 / 27 | 13.1 / 90 / 32 | 11.9 / 91 / 31 | 15.2 / 98 / 38 | 17.7 / 96 / 29 | 22.6 / 82 / 34 |
| + templates | 10.3 / 48 / 18 | 19.5 / 67 / 28 | 28.6 / 83 / 27 | 27.6 / 70 / 32 | 32.8 / 96 / 37 | 58.4 / 55 / 30 |
| + once | 9.9 / 43 / 14 | 18.9 / 43 / 14 | 16.1 / 48 / 14 | 27.7 / 39 / 12 | 27.8 / 45 / 14 | 27.8 / 38 / 13 |
| + once, templates | 8.7 / 49 / 17 | 12.4 / 58 / 21 | 16.5 / 78 / 25 | 15.6 / 56 / 21 | 17.8 / 67 / 25 | 27.9 / 50 / 20 |

"Once" spells each account once in a frame. "Templates" sends accounts of one length by columns: a fixed column takes one byte, and one of hex digits four bits
a name. "Shapes" sends each name's fixed parts once, with holes for its runs of hex.

## What each step gains by itself

| Step | Bytes saved a row | ns more to encode |
|---|---|---|
| A power of ten for the amount | 5.0 | 15 |
| A table of assets | 2.3; 0.6 at 50 rows | 15 |
| Columns | 3.8 for numbers, 20.5 for UUIDs in either case, 32 to 38 for long hex or paths, none for free text | 10 to 70 |
| Each account once | With trades, 4 for numbers, 18 for UUIDs, 31 for 64 bytes; none when scattered | 10 |

## The choice

All four, as encoding 1. "Once" shares a byte with the account's length there, so it costs scattered traffic nothing. A sender keeps the plain form if that is shorter.

Zstandard on the column of names was the expected winner, and it does win on free text: 19 bytes against 35 for e-mail addresses, and 55 against 72 for random letters.
On names made of digits the two are within 4 bytes, either way. It lost for other reasons:

- **Its decoder is not a function of the bytes alone.** In libzstd 1.6.0, the fast Huffman loop does not check that a stream is used up exactly, and x86 processors without BMI2
  take another loop. We read this in `huf_decompress.c`, and did not build a frame that shows it. Every node must reach one result for a
  malformed chunk too, now and when it replays its log after an upgrade. `ruzstd` has one path, and takes three to seven times as long.
- It would put a parser in C into the process that holds the signing key.
- Matching parts of names lets somebody who picks a name, and sees the length of what is sent, test guesses at other names. Whole names and columns give far less away.

Compressing whole plain frames is the least code, and gains half as much: the amounts' random bytes spoil the one Huffman table. lz4 and zstd's negative levels
have no entropy coder, so they gain nothing on hex, which is most of the problem. Shapes win on paths, but take 270 to 530 ns on text in which they find nothing.

What we gave up: an exchange whose names are e-mail addresses or base 64 saves only 7 bytes a row when no account repeats. And one odd name among others
of its length turns their columns back into whole bytes, in that chunk.

## What it costs

The product's own code at `8c1f998`, with each chunk's SHA-256 and every row's checks. A second run, on a busier machine, was up to half slower:

| Scattered, 512 rows | Plain | Packed |
|---|---|---|
| Numbers | 22.8 / 47 / 42 | 11.7 / 108 / 43 |
| UUIDs | 51.1 / 98 / 60 | 23.3 / 129 / 47 |
| 64 bytes of path | 79.1 / 158 / 84 | 33.4 / 168 / 68 |
| 64 random letters | 79.1 / 140 / 72 | 71.9 / 185 / 90 |

Nodes decode a packed row no slower than a plain one if it is much shorter, since they hash fewer bytes and check each asset once. The sender pays 10 to 60 ns more, against 90 to 370 ns
of link saved, or 60 for random letters. Where bytes are free that is a loss of up to 3 ms of one core for 50,000 rows, less the cipher and copies saved. It is spent beside the sending, so there is no switch.

The `chunks` target of `fuzz/` ran 2.7 million inputs with no fault. `scripts/openapi` has a second encoder, in Python, whose chunks a real ledger takes for the same rows.

## Wrong guesses

- The first columns took 165 ns to decode a UUID, and seemed beaten. It was one branch, on whether a digit is a letter.
- Telling zstd to take only long matches was meant to speed it up on hex. It changed nothing.
