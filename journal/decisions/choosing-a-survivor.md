# Choosing a survivor

**Problem.** The manual told operators to restore the survivor with the highest log index. A deposed primary can have a longer log
than a backup of its successor, so that lost an acknowledged write and revived others. `backup extract` also let such a backup
replace the better one, because it compared revisions.

| Option | Result |
|---|---|
| Print the term and correct the manual | Leaves a comparison to a person in an incident |
| `extract` takes several data directories | Survivors are on different machines, and a copied directory is large |
| `restore` takes all files and compares term, then index | Chosen. Both are in the state's header, so the format is unchanged and older files work |

Terms of different cells are not comparable, and a backup holds no cell ID. Two backups count as related if their memberships share
a Raft ID; others are refused. The price is that `save` and `extract` read the whole file that they replace.
