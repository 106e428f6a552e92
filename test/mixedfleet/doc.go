// Package mixedfleet checks the migration of a shard group whose workers elect their own coordinator.
//
// "test/mixedfleet/run.sh RELEASE" builds ./worker at the commit RELEASE and from the current source. It replaces the
// former processes by the latter, one at a time, against a current cell whose primary is killed in between.
package mixedfleet
