//! Several nodes together: real log files, calls and Raft, on a simulated disk, network and clock.

mod backlogs;
mod bad_sectors;
mod bursts;
mod chaos;
mod disks;
mod failover;
mod harness;
mod healing;
mod leading;
mod machine;
mod members;
mod network;
mod recovery;
mod two_pasts;
