# Where the time goes, on 40 servers and 8 gateways

**The question, written before the run.** One machine shows CPU time and bytes, but not what limits `d5e956bc` once they cross real links.
For an import of `archive` and for its searches beside 2,000 text updates a second: are the machines computing, sending, on disk or waiting,
how far is each phase from the hardware's limit, and why are the last machines last? The expectation from one machine is that an import is
bound by the gateways' links (about 100 KB a text) and searches by their CPU.
