# Journal

The journal records how lockcell came to be what it is. Figures and names in an entry are those of the time when it was written.
The [manual](../README.md) describes today's product.

| Directory | Each entry records |
|---|---|
| [Decisions](decisions/README.md) | One design decision: the problem, the options with their measurements, and what failed |
| [Measurements](measurements/README.md) | One series of runs: the machines, the results and where the time went |
| [Bugs](bugs/README.md) | One bug: its symptom, its cause and its fix |

A new entry gets a line in the index of its directory. The release archive omits the journal.
