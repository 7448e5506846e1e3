# A bundle that was copied back from a server ran a command on the trusted machine

Found by a model tester.

**How it showed.** `server-1/` held a `gateway.json` and a `master.key` with an `unwrap_command`. The next `bundle gateway` ran that beside
the master key.

**Cause.** The list of bundles trusted every subdirectory.

**Fix.** Keys are read only from the bundles of gateways. Of a server's bundle only `server.json` is read, and no symbolic link in it is
followed.

**Test.** `only_the_settings_of_a_returned_server_bundle_are_read` in `crates/sealdex/tests/cli/deployment.rs`.
