# A state with a million real objects

`experiments/large-state/measure.py` on 3 servers and 2 gateways, with the data in a tmpfs and about 35 puts a second.
The machine had 32 cores and **a load average of 120 to 250 from other work**, so times are upper bounds, and an election can have another cause. Each column is one run.
