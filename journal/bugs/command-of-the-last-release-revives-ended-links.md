# A command of 0.4.0 drops the mark of ended links, or jams the record

**Status:** fixed

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md). No release had it.

**How it showed** After any change by that command, a restarted server honoured an ended link. With two signers, it forced a record into the anchor that new nodes refused as a weakening, and no later change could be made.

**Cause** The field was added with no new version, so 0.4.0 made the next record without it.

**Fix** A record that has the field is of version 2, of which 0.4.0 makes no successor. Its nodes still read it. Other records stay at version 1.

**Cost** Once links have been made to last longer, only newer commands can change the cluster.

**Test** `crates/rpc/tests/rpc/control_record.rs`: `only_a_record_that_has_ended_links_needs_version_2`.
