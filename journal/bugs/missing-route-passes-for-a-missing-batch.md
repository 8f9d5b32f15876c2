# A missing route passed for a missing batch

**Symptom.** Against a server of `2124f31e`, the saved page said that batch 0 was "not here yet", and `prove` said "no such method and path".

**Cause.** `POST /v1/checks` gets 404 both for a batch that is still to come and from a server that lacks the route.

**Fix.** After a 404, both ask for the batch's root. If that is there, they try again, and then name the cause.
The page's call for the trust file now shares those tries. It had none, so one 502 or 503 from a balancer failed the check.

**Test.** "A server that knows no checks is told from one that lacks the batch", in `crates/client/tests/prove.rs` and in `page-servers.test.ts`, and the one before it there.
