# ledger-1: Python clients with TLS and little CPU lose sessions after an outage

**Who found it.** `ledger`.

**How it showed.** 18 clients in one process lost sessions in five outages, at a load average of about 100 on 8 cores. It repeats if that
process is stopped for 94% of the time, the cell is paused for 13 s, and one replica stays paused: 8 and 13 of 30 sessions expired in two runs.
Without the CPU limit, none did.

**Cause.** A timeout closes the connections, and each session dials again every second. With so many runnable threads, every system call waits
for the GIL, so a renewal on a new connection took 10.5 s on average, against 1.9 s on an open one. The TLS context was already reused and no mutex is
held during a dial, but each dial read the three TLS files.

**Fix.** Partial. A dial compares the metadata of the files, and reads them only if that differs or is under 2 s old. Such a renewal then
took 6.0, 7.4 and 9.2 s, and 0, 10 and 13 sessions expired, on a machine with varying other load; the first run used a prototype. So a process
that is this short of CPU still loses sessions. Starting no copy of a renewal at an endpoint that has an overdue one gained nothing measurable
(5.7 s, 1 session), and would let a blocked name lookup stop the renewals.

**Test.** `test_only_new_or_changed_files_are_read` in `clients/python/tests/test_credentials.py`. The remainder depends on speed and has no test.
