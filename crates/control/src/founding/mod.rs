//! Makes a new cluster's folder, and the first data of its nodes.

mod first_snapshot;
pub(crate) mod follower_genesis;
pub(crate) mod init;
pub(crate) mod placement;
pub(crate) mod plan;
