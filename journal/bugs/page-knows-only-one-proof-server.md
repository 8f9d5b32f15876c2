# The page knew only one proof server

**Found by** a model that pressed "Check again" in Chromium while the link's server was down and another was up.

**Cause:** A link named one server, and a trust file names none.

**Fix:** A link may name others, with `&also=`. The page turns to them when a server is down or silent, but never after a false answer, and takes no trust file from them. A list from the first server would not have helped a saved page.

**Test:** `clients/typescript/tests/page-failover.test.ts`.

**Cost:** Links are longer, and older ones gain nothing. Opening a link whose own server is down still needs a load balancer, or a saved page.
