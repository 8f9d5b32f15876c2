# A restore dropped an approval that the list still showed

**Found by** a model that tested the suspicions left by the last release.

**How it showed** After `restore`, the list had "id 4, approved", and those rows were rejected.

**Cause** A new log begins with no approval, which is the safe side, and nothing said so.

**Fix** `restore` says that every approval has ended, if there are limits. The list [ends with those in force](lost-store-hides-an-approval-that-is-still-in-force.md), and has the test.
