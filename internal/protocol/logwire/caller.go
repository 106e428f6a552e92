package logwire

// NewCaller returns the caller of a connection with TLS. It never returns nil, which would permit everything, even if
// principal is empty.
func NewCaller(principal string, isOperator bool) *Caller {
	return &Caller{Principal: principal, Operator: isOperator}
}
