# `stream` prints `unknown` and exits 1

**Status:** a limit, which the exchange's guide states

**Found by** a model that tested the clients and connectors.

**How it shows** A batch has a faulty line, and its id is saved or may be. The printed line is right, but `stream` exits 1, which for `submit` means rejected. `19374bec` does the same.

**Why it stays** For `stream`, exit 1 names a batch to mend first, and this one must be. Exit 2 would have a supervisor send the faulty line again for ever. The printed line gives the batch's outcome.
