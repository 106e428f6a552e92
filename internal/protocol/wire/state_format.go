package wire

// The formats of the replicated state.
const (
	OldestStateFormat = 2
	// CommonStateFormat is supported by every replica that speaks this peer protocol.
	CommonStateFormat = 3
	StateFormat4      = 4
	StateFormat5      = 5
	StateFormat6      = 6
	// StateFormatVersion is the newest format that this program supports.
	StateFormatVersion = StateFormat6
)

// format4Predicates has one function for each feature of format 4, which reports whether a request uses it.
var format4Predicates = []func(*Request) bool{
	(*Request).usesFormat4Groups,
	isQuotaChange,
}

// IsFormat4Read reports whether a primary of release 1753e31 would misread r, if a lagging gateway relayed it.
func (r *Request) IsFormat4Read() bool {
	return r.GetListQuotas() != nil || r.GetListShards().GetFilter() != ListShards_OWNED
}

// CheckStateFormat returns UNAVAILABLE if r uses a feature that a state of format lacks. It keeps r out of a log
// that replicas of the previous release still apply.
func (r *Request) CheckStateFormat(format uint32) *Error {
	if format >= StateFormat4 {
		return nil
	}
	for _, usesFeature := range format4Predicates {
		if usesFeature(r) {
			return NewError(Code_UNAVAILABLE,
				"the request needs state format %d, which the cell adopts once all its members run this release", StateFormat4)
		}
	}
	return nil
}
