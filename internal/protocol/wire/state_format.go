package wire

// The formats of the replicated state.
const (
	OldestStateFormat = 2
	StateFormat4      = 4
	StateFormat5      = 5
	StateFormat6      = 6
	// CommonStateFormat is supported by every release that may run beside this one.
	CommonStateFormat = StateFormat5
	// StateFormatVersion is the newest format that this program supports.
	StateFormatVersion = StateFormat6
)

// format4Predicates has one function for each feature of format 4, which reports whether a request uses it.
var format4Predicates = []func(*Request) bool{
	(*Request).usesFormat4Groups,
	isQuotaChange,
}

// CheckStateFormat returns UNAVAILABLE if r uses a feature that a state of format lacks. It keeps r out of a log
// whose rules would ignore that feature.
func (r *Request) CheckStateFormat(format uint32) *Error {
	if format < StateFormat6 && (r.IsHistoryChange() || r.IsHistoryRead()) {
		return NewStateFormatError(Code_UNAVAILABLE, StateFormat6)
	}
	if format >= StateFormat4 {
		return nil
	}
	for _, usesFeature := range format4Predicates {
		if usesFeature(r) {
			return NewStateFormatError(Code_UNAVAILABLE, StateFormat4)
		}
	}
	return nil
}

// NewStateFormatError refuses a request that needs format.
func NewStateFormatError(code Code, format uint32) *Error {
	return NewError(code,
		"the request needs state format %d, which the cell adopts once all its members run this release", format)
}
