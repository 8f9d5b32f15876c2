# Python as root locked the folder's owner out of `seen`

**Found by** a model that tested the connectors.

**How it showed** After root saved one batch, the owner's `submit` exited 2.

**Cause** The new file belonged to root.

**Fix** Root gives each file that it makes to the folder's owner.

**Test** `clients/python/tests/test_folder.py`, `test_root_leaves_seen_to_the_owner_of_the_folder`.
