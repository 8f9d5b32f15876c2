//! An operator's routine and emergency tasks, on real processes, with batches and proofs going on.

mod running_followers;
#[path = "../commands/shell.rs"]
#[allow(dead_code, reason = "other tests use the rest")]
mod shell;

mod across_restores;
mod after_restores;
mod anchor;
mod anchor_away;
mod auditor_keys;
mod backup;
mod backups_in_use;
mod buckets;
mod can_stop;
mod catching_up;
mod control_record;
mod crowded_bucket;
mod dates;
mod disasters;
mod etcd;
mod from_the_store;
mod from_trees;
mod gateway;
mod harmed_anchors;
mod keepers;
mod killed_replacements;
mod known_later;
mod leaked_keys;
mod leftovers;
mod lost_files;
mod lost_history;
mod lost_majority;
mod max_rows;
mod members;
mod moved_anchors;
mod new_certificates;
mod newest;
#[path = "../commands/nginx.rs"]
mod nginx;
mod notes;
mod other_ledgers;
mod out_of_reach;
mod peers;
mod proven_forks;
mod released;
mod replacing;
mod restore_faults;
mod rights;
mod rollback;
mod rosters;
mod rotation;
mod seen;
mod seen_after_failed_sync;
mod shut_out;
mod site;
mod sites;
mod slow_reader;
mod stale_anchors;
mod store_away;
mod stores;
mod two_histories;
mod two_people;
mod unfinished;
mod units;
mod upgrade;
mod witnesses;
