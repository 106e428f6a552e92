// Package conformance runs one set of scenarios against every client library, on real cells.
//
// A scenario is a file in testdata. Each line is a comment, a fault that starts with "@", or a step:
//
//	put ~/a hello if_absent => ok $first
//	until get ~/a => ok hello $first
//
// All clients execute a step concurrently, before the next line. "until" repeats it until the reply matches. "~" is a
// directory of the client's own, arguments are percent-encoded, and "x*N" stands for N times x. In a reply, "$name"
// binds a variable or requires its value, ">$name" requires a higher number, and "a|b" permits both words.
//
// Each library has an adapter, which reads the tab-separated arguments of one command from each line. It answers with
// "ok" and the values, or with "error" and the code of the HTTP API. goAdapter defines the commands. To test another
// library, port that adapter and add it to startAdapters.
package conformance
