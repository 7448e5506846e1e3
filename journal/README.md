# Journal

How each design was chosen and each bug was found, with the options that failed. An entry describes the code of its time;
the manual in [docs/](../docs) describes the current code. A file's name states its subject.

| Directory | Has |
|---|---|
| [decisions/](decisions) | One file for each design decision: the problem, every option with its figures, and the choice |
| [measurements/](measurements) | Benchmark runs, comparisons and audits |
| [bugs/open/](bugs/open) | The cause of each known issue, and what was tried. Move a file to `bugs/fixed/` with its fix |
| [bugs/fixed/](bugs/fixed) | The symptom, cause, fix and test of each fixed bug |

`decisions/` and `bugs/fixed/` have a directory for each area:

| Area | Covers |
|---|---|
| `access` | API keys, sign-on, walls, holds and the audit log |
| `backups` | Backup, restore and export |
| `clients` | The command line, the Python client and the web page |
| `drives` | Adding and synchronizing directories |
| `files` | Parsers and OCR |
| `index` | The encrypted index: segments, resident lists and text lists |
| `log` | Consensus, old disks, the authenticated log and key rotation |
| `project` | The architecture, the code's layout and the test tools |
| `queries` | The query language and the analyzer |
| `resources` | Memory, threads, connections and fairness |
| `search` | The path of a search through a gateway |
| `storage` | Objects, placement, repair, merges and purges |
| `updates` | Retries, conditional updates and imports |
