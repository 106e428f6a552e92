# Clients on macOS and Windows

Developers could not compile a program that imports the client on their laptops. No such machine was available, so everything here is
compiled and vetted, not run.

## The clock

A laptop sleeps while its session lease runs out. If its clock stops, `IsValid` is true after the wake for a lock that has moved.

| System | Chosen | Rejected |
|---|---|---|
| macOS | `CLOCK_MONOTONIC_RAW`, which by clock_gettime(3) advances during sleep and ignores time adjustments | `CLOCK_UPTIME_RAW` stops. Go's monotonic clock may stop too |
| Windows | `QueryInterruptTimePrecise`, which includes sleep and hibernation, and needs Windows 10 | The unbiased variant stops. `GetTickCount64` advances in steps of up to 16 ms, most of the 20 ms drift margin of a 1 s lease |

## `lock`

Its promise that no descendant outlives the lock rests on a subreaper, a parent-death signal, `F_SETSIG` and `/proc`. A version on process
groups would compile for macOS, but has the fault that the supervisor was written to remove, and could not be tested. `lock` refuses to
run there, like `serve`, `dev` and `drill`.

## Vetting

`go vet` also type-checks tests, which start Linux processes. A build constraint in every test file would be forgotten in the next one, so
CI hides them with an overlay.
