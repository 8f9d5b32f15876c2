//! One contract for every kind of store, and the faults that each kind has to itself.

mod azure_removals;
mod bucket;
mod conditions;
mod contract;
mod directory;
mod etcd;
mod folder;
mod folder_anchor;
mod frozen_server;
mod memory;
mod replicas;
mod roles;
mod services;
mod thin_line;
mod unsynced;
