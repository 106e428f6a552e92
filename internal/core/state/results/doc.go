// Package results executes each request ID at most once. It stores the response of a mutation, and answers a repeat
// with it until the client acknowledges it or its retention ends.
//
// It writes the records of KindSessionResult, KindGatewayResult, KindCallerResult, KindResultQueue, KindResultRun and
// KindResultAccount. It reads access rules and quotas, and changes only the list of results in a session. It reaches
// the other tables only through the Executor that state.Machine provides.
package results
