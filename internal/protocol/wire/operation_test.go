package wire

import "testing"

func TestOperationTableHasEveryOperation(t *testing.T) {
	var request Request
	message := request.ProtoReflect()
	fields := message.Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		message.Mutable(fields.Get(index))
		if actual, expected := request.Describe().Name, string(fields.Get(index).Name()); actual != expected {
			t.Errorf("Describe returns the name %q, expected %q", actual, expected)
		}
	}
}
