#!/bin/bash
# A worker that is runnable for over 3 seconds, but shares one CPU with seven other processes.
allowed=$(taskset --cpu-list --pid $$)
taskset --cpu-list --pid "${allowed##*[ ,-]}" $$ >/dev/null
spin_cpu() { while ((SECONDS < 4)); do :; done; }
for _ in {1..7}; do spin_cpu & done
spin_cpu
echo '{"Text":"finished"}'
