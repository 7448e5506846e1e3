//! Tests of placement, and of reading and writing files on mock servers.

mod bulk_windows;
mod mock_cluster;
mod objects;
mod placement;
mod segments;
