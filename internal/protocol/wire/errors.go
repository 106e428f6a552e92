package wire

import (
	"fmt"
	"strings"
)

const (
	// DiskSpaceMessage is the message of a QUOTA_EXCEEDED that full disks cause.
	DiskSpaceMessage = "too many replicas lack disk space; delete files, or free or add space on their disks"
	// ResultSpaceMessage is that of an OVERLOADED. Clients compare it, so it is part of the protocol.
	ResultSpaceMessage = "the result of the request cannot be stored: " + DiskSpaceMessage
)

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewErrorResponse returns a Response that holds only an error.
func NewErrorResponse(code Code, format string, arguments ...any) *Response {
	return &Response{Error: NewError(code, format, arguments...)}
}

// Name returns the code as the HTTP API and the CLI spell it, such as "stale_sequencer".
func (c Code) Name() string { return strings.ToLower(c.String()) }

// ParseCode is the inverse of Code.Name. It returns Code_CODE_UNSPECIFIED for an unknown name.
func ParseCode(name string) Code { return Code(Code_value[strings.ToUpper(name)]) }

// IsRetryable reports whether the code says that this copy of a request was not executed.
func (c Code) IsRetryable() bool { return c == Code_UNAVAILABLE || c == Code_OVERLOADED }
