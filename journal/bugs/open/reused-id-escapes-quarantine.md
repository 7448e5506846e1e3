# A restore does not quarantine a deleted document whose ID was used again

Found by a model tester.

**How it shows.** A document gains a walled label after a backup, and is deleted. Another document is then stored under its ID, as a scanner does with `scan001.pdf`.
A restore replaces that one with the first, which has neither the label nor the quarantine.

**Cause.** The restore quarantines only documents that replace no version. After the purge, nothing tells a deletion and a put from an edit.

**Not built:** quarantining every document whose content differs from its stored version. It would also hide each document whose edit a restore undoes, although those keep their walled labels.
