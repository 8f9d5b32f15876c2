# The Java submitter stopped some time after a renewal

**Found by** a model that tested the clients and connectors.

**How it showed** After `certificates renew`, Java went on over its pooled connections. Once those had gone, every submit was unknown: "the roster does not list this key".

**Cause** It believed only the `roster.toml` in its folder, and never fetched a later one.

**Fix** [The same as for an added leader](python-submitter-never-finds-an-added-leader.md). The roster is fetched by a client of its own, which takes any certificate of the authority's, and sends nothing but the edition.

**Test** `SubmittingTest.anOldRosterGivesWayOnlyToALaterOneThatIsSigned`.

**Cost** One more idle HTTP client, and a pause of a few rounds of the search, once in each process.
