# Starting parser processes

**Problem.** A parser process took 11 ms of CPU time for a message of 2 KB: 58% in the kernel, 10% in the dynamic loader, and much of the rest in compiling patterns.

| Option | Result |
|---|---|
| One process for many files of a user | Not built. One key synchronizes all matters, so an exploit in an opponent's file could read or blank later files behind any wall |
| One process for the members of a container | Not built. Members have their own senders and walls, and loose files gain nothing |
| **Fork each parser from a warm process that reads no file** | Chosen. 37 to 43 CPU s for 10,000 messages instead of 106 to 118. Three quarters of the rest is the kernel's, mostly page tables |

The boundary of reuse is thus the state before any input. Each file has its own process, seccomp filter, limits and timeout, as before.

Workers of one server share its address layout and hash seeds. A server is therefore replaced after 10 s, and after a worker's crash, which may be a wrong guess of an address.

A server has one worker at a time, so a worker that is slow to die blocks no other. It reaps the worker only when asked, which keeps the process ID valid for sampling.
An idle server has about 10 MB, which the memory budget does not count. Parsing for a waiting reader still executes the program, to keep that thread's priority, and so does OCR.
A server that is under SIGSTOP when its gateway is killed remains, with its worker. The 503 for a killed or hung server can name only the socket's error.

[The measurements](../../measurements/drives-at-scale.md) have the runs.
