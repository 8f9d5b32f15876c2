# A copy of the headers that failed midway was called done

**Status:** fixed

**How it showed** In reading the code, and then in a test. A new feed server whose source failed after the newest run of 4,096 headers said that it lacked none. Only the scrub or a reader found the gap.

**Cause** The next try began where the first had, found that run filled, and stopped.

**Fix** A copy notes the place at which it failed.

**Test** `headers_that_no_peer_has_come_from_the_store_even_if_it_fails_midway` in `crates/feed/tests/feed/past.rs`.
