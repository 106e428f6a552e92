# python-11: `KeyboardInterrupt` in `acquire` reserved the path for good

**Found by** the tester `python`.

**Symptom.** After an interrupt, each `acquire` of that path raised `AlreadyHeldError`. By reading, an interrupt could also leave
a mutex acquired, or a request number of `put` outstanding, which would fail all writes after 16,384 more.

**Cause.** Each resource was taken before the `try` that freed it, or freed by Python code that could itself be interrupted.
CPython runs a signal handler at the start of any function and after any built-in call.

**Fix.** A claim is an object that is added inside the `try`. The exception handler marks it as abandoned before its first call,
and the next `acquire` or renewal undoes it. `Condition` uses the built-in `__enter__` and `__exit__` of its mutex. Outstanding
request IDs are weak references, so one that nothing refers to is acknowledged.

An interrupt after `acquire` has returned, and before its `with` block begins or at the start of its `__exit__`, leaves the lock
held until the session is closed. A prototype composed both methods from built-in callables, in which no handler runs, so that
`__exit__` first marked the claim as abandoned. With a real signal, that closed both locations for a plain call on CPython 3.11. After
`acquire(**options)` the handler still ran in the caller's frame, before any code of the lock. The prototype was not kept: the mark also lets
the renewal thread race with every ordinary release, and `ExitStack` cannot call such methods.

A finalizer would also release the
locks that a program holds on purpose without keeping their objects. One on the bound `__exit__`, which the `with` statement drops
in every case, was considered and not built: a debugger that reads that attribute would release a lock that is in use.

`Session.run_with_lock` has no such location: the acquire, the function and the release are inside one `try` of the package. It needs no
knowledge of the interpreter, whereas the prototype would have left the location after `acquire(**options)` in any case. `__exit__` now also
handles an interrupt at the start of `release`, which was a third location.

**Test.** `test_interrupt_at_any_location_leaks_nothing` in `clients/python/tests/test_signals.py` raises the interrupt once at
each such location. `test_interrupt_at_the_boundary_of_a_with_block_releases_the_lock` is the expected failure.
