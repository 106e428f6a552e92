# A compacted watch names the oldest revision

A watch from a compacted revision failed without saying where the history begins, so a consumer could not tell how much it had lost.
The error now has `oldest_revision`, in its message and as a field.

The value is a cursor: the lowest `after_revision` that is accepted. The revision of the first retained event was the alternative, but a
program that passed it to a new watch would skip that event.

The field is absent for a cursor that is ahead of the cell, and when a client itself notices a restore. Neither has a gap whose end the
value would mark, and resuming from it would replay events of another history. The field is optional in every encoding, so earlier clients ignore it.
