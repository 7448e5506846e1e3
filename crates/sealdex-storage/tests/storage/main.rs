//! Tests of placement, and of reading and writing files on mock servers.

mod mock_cluster;
mod objects;
mod placement;
mod segments;
