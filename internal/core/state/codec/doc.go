// Package codec defines the kinds of the state's keys, and encodes, hashes and scans records.
//
// It has no state. It only reads the store that a caller passes, and leaves the fields of each record to its table.
package codec
