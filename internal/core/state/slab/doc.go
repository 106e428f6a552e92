// Package slab holds records, strings, lists, hash indexes and timers in memory without pointers, so that the garbage
// collector does not scan them.
//
// It touches no store and knows no table. None of its types is safe for concurrent use.
package slab
