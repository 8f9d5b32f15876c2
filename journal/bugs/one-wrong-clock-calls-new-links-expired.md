# One proof server's wrong clock calls new links expired

**Status:** fixed

**Found by** a model that tested the product beside other programs, such as balancers.

**How it showed** Links lasted 15 minutes, and one of two proof servers' clocks was 90 s slow, or 20 minutes fast. It answered 401 to every new link, and stayed `ready`. The page never asked the link's other server, and HAProxy does not repeat a 401.

**Cause** A token's age went by that server's clock alone. The TypeScript and Java clients took any 401 as final.

**Fix** The server [also goes by the ledger nodes' clocks](../link-ages.md), says 503 where they lead to different verdicts, and names the difference in its status. The page and the TypeScript and Java libraries try the next server after a 401. The Rust client did, and now prefers another server's 403, which it can get past.

**Cost** A call to each ledger node every 2 s, while links expire. An expired link is sent to each of its servers.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `one_wrong_clock_neither_calls_a_new_link_expired_nor_honours_an_old_one`. `clients/typescript/tests/page-failover.test.ts`, and Java's `aLinkServesForItsOwnAccountUntilItExpires`.
