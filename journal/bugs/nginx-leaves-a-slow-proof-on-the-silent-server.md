# The packaged nginx leaves a slow proof on a silent server

**Status:** fixed, but for what is left

**Found by** a model that tested the product beside other programs, such as balancers.

**How it showed** With one of two proof servers frozen, three of eight checks of a past portfolio had no answer in a minute.

**Cause** A request that neither server had answered in 2 s went to either again, for 600 s.

**Fix** nginx first asks for `/readyz`, a second at each server, and sends the slow request to the one that answered. A shorter wait with more tries would never finish a long portfolio.

**Cost** A slow request may lose one more second, and is not repeated after a 503. nginx needs its `auth_request` module, which Debian's has. A server that freezes after it was chosen still keeps that request for 600 s.

**Test** `crates/rootbook/tests/commands/balancer.rs`: `behind_nginx_no_slow_request_is_left_on_a_silent_server`.
