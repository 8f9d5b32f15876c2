# The TypeScript auditor stopped cosigning, and its log still said `ready`

**Found by** a model that reviewed the changes to the operator's commands.

**How it showed** Its relay ran 0.3.0 and changed its key, and the new roster had not been copied to the auditor. `status` showed it `down`, and nothing said why.

**Cause** The open stream kept the old key, so the auditor stayed `ready`. New connections were rightly refused, but a failed post was not logged. Python logs it.

**Fix** A failed post of a report, cosignatures or evidence is logged, once for as long as the reason stays the same.

**Test** `clients/typescript/tests/service-*.test.ts`, "says once why it cannot post".

**Cost** A few more lines in the log when a relay goes down.
