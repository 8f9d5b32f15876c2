# An invitation that said to run it again could not be run again

**Found by** a model that recorded runs under load and faults.

**How it showed** Two ledger nodes of three had full disks. `prover add --invite` listed the server, failed, and printed no token.

**Cause** A check after the record dropped the only copy of the token.

**Fix** Once the server is listed, the command prints its token, with any trouble as a note.

**Test** `an_invitation_gives_its_token_though_the_ledger_node_has_not_taken_the_record`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** None.
