//! Sequencing, planning, lending and executing, as state machines without I/O.
