//! The engine against a plain map whose root is rebuilt from scratch, and against other libraries.

mod damage;
mod disk_faults;
mod folding;
mod memory;
mod on_disk;
mod outlines;
mod recycling;
mod rig;
mod roots;
mod shapes;
mod vectors;
mod versions;
