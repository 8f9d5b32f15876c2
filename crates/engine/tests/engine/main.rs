//! The engine against a plain map whose root is rebuilt from scratch, and against other libraries.

mod caches;
mod compaction;
mod damage;
mod disk_faults;
mod leaves;
mod memory;
mod recycling;
mod resizing;
mod rig;
mod roots;
mod shapes;
mod short_of_memory;
mod steps;
mod vectors;
mod versions;
