# The TypeScript auditor never joined behind a stale first relay

**Found by** a model that tested the clients and connectors.

**How it showed.** Its first relay had lost the ledger before a routine `signing-key use`. It stayed `joining` with "the header of batch 304 is not trusted", though its second relay was sound.

**Cause.** A join took its keyring from the first relay that gave a head, and checked every other relay's pieces with that.

**Fix.** It takes up the handovers of the relay that gives a piece's header. The Python auditor joins from one relay at a time, and the Rust one asks the source of any header that it cannot check.

**Test.** "joins from its second relay while the first is cut off from before a change of key" in `clients/typescript/tests/service-*.test.ts`.

**Cost.** One more call for each batch that a piece is at.
