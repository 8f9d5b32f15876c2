//! Seeded load against a cluster, with every answer checked.
