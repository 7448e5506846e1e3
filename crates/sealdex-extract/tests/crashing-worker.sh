#!/bin/sh
# A worker that fails after the first member of an archive.
echo '{"Member":{"depth":1}}'
echo '{"Text":"lease"}'
exit 1
