# Hosts whose names have only IPv6 addresses never connected

**Found by** a model that tested other systems' bug reports.

**How it showed.** Every node ran with no error, and `status` showed all as `down`.

**Cause.** A node on a named host was told to listen on `0.0.0.0`.

**Fix.** It is told `[::]`, which Rootbook binds for both families, or as `0.0.0.0` where the kernel has no IPv6. Folders that say `0.0.0.0` are left as they are.

**Test.** `crates/admin/src/addresses.rs`, `a_named_host_listens_on_every_address_of_both_families`. A kernel with no IPv6 was not tried.
