#!/bin/sh
# An extraction worker that hangs after its first event.
echo '{"Text":"First page"}'
exec sleep 600
