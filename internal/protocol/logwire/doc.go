// Package logwire holds the entries of the replicated log, which are generated from api/log.proto, and their decoder.
// An entry contains client requests, so the package imports wire and nothing else of this module.
package logwire
