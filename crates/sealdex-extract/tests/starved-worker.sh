#!/bin/bash
# A worker that is runnable for over 3 seconds, but shares one CPU with seven other processes.
# With this argument, events arrive meanwhile.
if [[ $1 = events ]]; then
    sleep 3 | until read -rt 0.005; (($? == 1)); do echo '{"Text":" "}'; done &
fi
allowed=$(taskset --cpu-list --pid $$)
taskset --cpu-list --pid "${allowed##*[ ,-]}" $$ >/dev/null
spin_cpu() { while ((SECONDS < 4)); do :; done; }
for _ in {1..7}; do spin_cpu & done
spin_cpu
echo '{"Text":"finished"}'
