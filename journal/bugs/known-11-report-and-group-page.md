# The report hid an outage, and the group page hid workers and a reason

**Found by** the list of known bugs.

**Symptom.** After `stopnode backup,backup`, report.html showed no outage and an unbroken primary. The search in a group found no name or
label with a slash. With a cordon, the page did not say why shards were unowned.

**Cause.** The report derived outages only from elections. The search took all text with a slash for a path. The capacity of a group
included its cordoned workers.

**Fix.** The report shows each loss of the majority in its summary, timeline and table of faults. Text with a slash is a path only if no
worker matches it. The capacity leaves out cordoned and leaving workers, and the page counts them.

**Test.** `TestPageShowsMajorityLossWithoutAnElection`, `TestStatusPageExplainsCordonAndFindsTextWithSlash`.
