# A clock that was put right still refuses links

**Status:** fixed, but for what is left

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md). No release had it.

**How it showed** With the ledger down, a proof server started an hour fast. After its clock was set, good links still got 503, also after a restart.

**Cause** With no ledger node to ask, it took its own clock at the start for the second opinion.

**Fix** It saves the ledger's time with the machine's uptime, and carries that through a restart.

**Cost** After a reboot the uptime says nothing. A fast clock that is put right then looks just like a right one that is set back, where links must stay ended. So it says 503 until it hears the ledger nodes, or the file is removed, as its status says.

**Test** Only the tester's script, with faketime.
